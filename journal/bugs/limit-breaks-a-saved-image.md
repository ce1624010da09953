# A limit on address space keeps a saved image from opening

**Found by** a separate review of upgrades.

**How it shows.** After `ulimit -v 1000000` or less, `in-container` of an OCI layout dies with a trace of Go's. So does `--container` in a guest of 48M. With the images of f15e914, a limit of 500000 and such a guest both worked.

**Cause.** umoci inherits the job's limit, and its runtime reserves about a gigabyte of addresses as it starts.

**Fix.** The runner's tools run with no limit on address space or data.

**What is left.** A guest of 48M is still too small for umoci.

**Test.** `tests/defects/programs/limit-breaks-a-saved-image`.
