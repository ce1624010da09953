# An unlimited stack keeps an x86-64 program from forking

**Found by** a separate review of the fixes to jobs, routes and Slurm.

**How it showed.** After `ulimit -s unlimited`, a static program that held 100 MB in a guest of 512 MB could not `fork`. With that limit, `mlockall` also has a program killed for memory, none starts under strict overcommit, and `QEMU_STACK_SIZE` is ignored. All four worked before [that stack was made large](unlimited-stack-is-small.md).

**Cause.** QEMU maps seven eighths of the memory at once, and Linux counts that. It joins the block that lies beside it to the same mapping, and then refuses to copy one that is larger than the memory.

**Fix.** QEMU's prologue gives the stack a place far from all other mappings, so it joins none. With a large stack, `mlockall` locks pages as they are used. The prologue tries the mapping first,
and keeps 8 MB if Linux refuses it. `QEMU_STACK_SIZE` goes first again. See [x86-stack](../x86-stack.md).

**Cost.** None was measured. Four of QEMU's system calls take some 40 instructions more.

**Test.** `tests/defects/programs/unlimited-stack-fails-a-fork`, and `x86-stack-follows-its-limit` beside it.
