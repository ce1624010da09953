# A limit on address space keeps a saved image from opening

**Found by** a separate review of upgrades.

**How it shows.** After `ulimit -v 1000000` or less, `in-container` of an OCI layout dies with a trace of Go's. So does `--container` in a guest of 48M. With the images of f15e914, a limit of 500000 and such a guest both worked.

**Cause.** umoci inherits the job's limit, and its runtime reserves about a gigabyte of addresses as it starts. It also maps 32 MiB in one piece, of which it touches almost nothing, and Linux's default rule for overcommit refuses a mapping that is larger than all memory. A guest of 48M has 24 MiB.

**Fix.** The runner's tools run with no limit on address space or data. In a guest with less than 32 MiB, `open-container` allows any mapping while it opens a saved image or a SIF, whose reader is in Go too, and then puts the rule back. Linux has no such switch for one process. A rule that the job has chosen stays.

**Cost.** In such a guest, the job's own oversized mappings succeed meanwhile too, and for good if the script gets SIGKILL. With a gzipped layer of 26 MB, umoci was killed for want of memory, with a notice, and the image opened once the layer had been packed again.

**Tests.** `tests/defects/programs/limit-breaks-a-saved-image` and `small-guest-opens-no-saved-image`.
