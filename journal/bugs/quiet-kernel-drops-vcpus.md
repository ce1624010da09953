# A quiet kernel dropped vCPUs unnoticed

**Cause.** The client looked for the kernel's own warning on the console.

**Fix.** The first program of a guest with an image compares the kernel's count with the device tree's. A guest with no image, or with its own initrd, runs nothing of ours, and still depends on the warning.

**What was tried for those.** With `ignore_loglevel` on its command line, a quiet kernel prints the warning, and the run is refused. But every other boot is then no longer quiet: one printed 119 lines on stdout, so it was not kept.
A fix needs the nodes to report the vCPUs that Linux has not started.

**Test.** `mistakes::more_vcpus_than_the_kernel_uses_are_refused`.
