# The planted bug `skipped-line-undo` was caught only now and then

**How it showed.** `spanvm-verify --planted skipped-line-undo` missed it in five of eight runs. Each of those failed, but on `Stall` and `Liveness`, which do not count for this bug.

**Cause.** After the failover the cluster was protected and committed epochs, but the guest did no more work, and so checked no data. The plant struck any line, the toy's own variables included, and damage to those is the likely reason.

**Fix.** It now strikes only lines with no zero byte, which are the test's data. The checks that may catch it are the same.

**Test.** Of the seeds 1 to 12, eleven now show a wrong read. One still hangs the guest, since a wrong parity can damage any page of its stripe. The command tries four seeds.

**Cost.** None. A release build has no plants.
