# A limit on the stack above the memory of the guest stops threads

**Found by** a separate review of the fixes to containers. It is no bug.

**How it showed.** In a guest of 512 MiB, an x86-64 shell ran `ulimit -s 1048576` and a threaded program. `pthread_create` failed with EAGAIN. It is a regression, from [the limit taking effect](../x86-stack.md).

**Cause.** The C library of the program takes the limit as the size of each stack, and Linux refuses a mapping that is larger than its memory. `lower_huge_limit` spares only the threads of QEMU.

**No fix.** A native riscv64 program in the same guest fails with the same EAGAIN, so this is how Linux behaves. The script demanded success, and now demands that the two agree, at four limits.

**Test.** `tests/defects/programs/large-stack-limit-stops-threads`.
