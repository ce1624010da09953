# The planted bug `skipped-line-undo` was caught only now and then

**How it showed.** `spanvm-verify --planted skipped-line-undo` missed it in five of eight runs. Each of those failed, but on `Stall` and `Liveness`, which do not count for this bug.

**Cause.** The plant struck any line, and those that come home most often are the toy's own shared variables. After the failover the cluster was protected and committed epochs, but the guest did no more work, and so checked no data.

**Fix.** It now strikes only lines with no zero byte, which are the test's data. The checks that may catch it are the same.

**Test.** That command caught it at the first try for each of the seeds 1 to 12, always by a wrong read.

**Cost.** None. A release build has no plants.
