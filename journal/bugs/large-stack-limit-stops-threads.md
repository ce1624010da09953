# A limit on the stack above the memory of the guest stops threads

**This bug is open.** A separate review of the fixes to containers found it.

**How it showed.** In a guest of 512 MiB, an x86-64 shell ran `ulimit -s 1048576` and a threaded program. `pthread_create` failed with EAGAIN. It is a regression, from [the limit taking effect](../x86-stack.md). A host as small as the guest would presumably fail too, so this may be a limit to document.

**Cause.** From reading: the C library of the program takes the limit as the size of each stack, and Linux refuses a mapping that is larger than its memory. `lower_huge_limit` spares only the threads of QEMU.

**Test.** `tests/defects/programs/large-stack-limit-stops-threads`.
