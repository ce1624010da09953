# An x86-64 program's limits on its own memory have no effect

**Open** for its data and its address space. [Its stack is mended.](../x86-stack.md) A limit that a riscv64 parent has set does hold.

**How it shows.** After `ulimit -v 8000000`, an x86-64 shell still says `unlimited`.

**Cause.** QEMU in user mode answers a change of `RLIMIT_AS` or `RLIMIT_DATA` with success and does nothing, since the limit would bind QEMU too.

**What was tried.** The hook that sets the stack's limit could set these as well. To see what that would do, a riscv64 shell set them for a program whose threads each take 1 MB.
These are the least limits at which it ran, among steps from 16 MB, in one run each.

| | On the host | Under QEMU |
|---|---|---|
| Address space, no thread | 16 MB | 256 MB |
| Address space, 8 threads | 192 MB | 512 MB |
| Data, no thread | 16 MB | 192 MB |
| Data, 8 threads | 128 MB | 256 MB |

So programs that keep within their own limits, and now run, would fail. An allowance for QEMU would not be exact, and a child could not tell it from a parent's true limit.

**What a fix needs.** A QEMU that counts the program's mappings apart from its own.

**Test.** `tests/defects/job/x86-limits-ignored`, an expected failure.
