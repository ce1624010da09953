# With little RAM for each node, Linux printed nothing and never ended

**How it showed.** `run --nodes 8 --memory 128M`, or 64 nodes with the default memory, hung in silence, and `status` said "running, protected".

**Cause.** Each node's RAM is one NUMA node, and Linux first allocates 16 MiB that must lie within one. It boots with 17 MiB in each and panics with 16. That is before it has a
console, and before it has read `panic=-1`, so it then spins for ever.

**Fix.** If no NUMA node has 32 MiB beside the initrd, a Linux kernel is shown neighbours joined until each has. And any such early panic is now reported. The image boots with
`earlycon=sbi`, so the panic reaches the console's log. If the log holds a panic, and before it only lines from before the kernel's clock had started, the client quotes it and ends the run with 125.

A kernel that is given with `--kernel` alone has the user's command line, and is reported only if that has an `earlycon`. A kernel that hangs without a word cannot be told from one that is slow.

**Test.** `tests/defects/hangs/many-nodes-never-boot`, `linux_is_shown_no_numa_nodes_that_are_too_small_for_it` and `kernel_panic_before_the_console_is_quoted_and_ends_the_run`.

**Cost.** Such a guest knows less exactly where its memory is. The first lines of a boot are printed as they come, and not all at once later.

An image's kernel now [resets at any panic](silenced-panic-never-ends.md), even if it was told to print nothing.
