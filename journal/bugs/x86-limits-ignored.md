# An x86-64 program's limits on its own memory have no effect

**Open.** A limit that a riscv64 parent has set does hold.

**How it shows.** After `ulimit -v 8000000`, an x86-64 shell still says `unlimited`.

**Cause.** QEMU in user mode answers a change of `RLIMIT_AS`, `RLIMIT_DATA` or `RLIMIT_STACK` with success and does nothing, since the limit would bind QEMU too.

**What a fix needs.** A patched QEMU, built from source. A preloaded library would miss static programs, and box64 [changes answers](../x86-emulators.md).

**Test.** `tests/defects/job/x86-limits-ignored`, an expected failure.
