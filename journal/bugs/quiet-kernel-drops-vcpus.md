# A quiet kernel dropped vCPUs unnoticed

**Cause.** The client looked for the kernel's own warning on the console.

**Fix.** The first program of a guest with an image compares the kernel's count with the device tree's. A guest with no image, or with its own initrd, runs nothing of ours, and still depends on the warning.

**Test.** `mistakes::more_vcpus_than_the_kernel_uses_are_refused`.
