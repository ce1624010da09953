# An unlimited stack keeps an x86-64 program from forking

**This bug is open.** It was found by a separate review of the fixes to jobs, routes and Slurm.

**How it showed.** After `ulimit -s unlimited`, a static program that held 100 MB in a guest of 512 MB could not `fork`. With that limit, `mlockall` also has a program killed for memory, none starts under strict overcommit, and `QEMU_STACK_SIZE` is ignored. All four worked before [that stack was made large](unlimited-stack-is-small.md).

**Cause.** QEMU maps seven eighths of the memory at once, and Linux counts that. It probably joins the block that lies beside it to the same mapping, and then refuses to copy one that is larger than the memory. That was not traced.

**Fix.** None was tried.

**Test.** `tests/defects/programs/unlimited-stack-fails-a-fork`, an expected failure.
