# Building the x86-64 emulator from source

**The problem.** A separate review found three wrong answers in Debian's QEMU 10.0, all with status 0 or a hang.

| | Cause |
|---|---|
| Processes that share memory lose 16-byte and unaligned atomic updates. | RISC-V has no such instruction, so QEMU stops the other threads of its own process, and of no other. |
| `madvise` succeeds and does nothing, so `MADV_FREE` ends in a kill for memory. | QEMU passes on three kinds of advice. |
| A dead owner keeps its robust lock. | QEMU refuses `set_robust_list`, and the C library does not check that. |

**Why from source.** The [prologue](x86-stack.md) sees only the calls that QEMU makes, and it makes none of these. `guest/linux/build-emulator` cross-compiles Debian's source with
one patch and two files, in 2.2 CPU-minutes, and caches the result. An installed copy comes with the program. The prologue still applies, and still serves older images.

Advice and robust lists go straight to Linux, since both CPUs have the same pages, numbers and layouts. Only a thread that exits frees its own locks: Linux would read the list after the joiner may have unmapped it.

## The atomics

| Option | |
|---|---|
| `amocas.q` and misaligned atomics in spanvm's CPU | Exact, and the fastest. It needs them in the interpreter, the translator, lines and chunks. Not tried, and the right next step. |
| Refuse whenever another process maps the page | Exact, but only the child dies. A parent that ignores its status still prints a wrong count, and every lock-free list in shared memory stops working. |
| Refuse only if both words change | Exact for counters, and refuses the usual use, which is a pointer with a tag. |
| **A lock for all emulated processes, and each word stored by compare-and-swap** | Taken. |

The lock is `flock` on the emulator's own file, which every container and user reaches as `/proc/self/exe`, and which a death frees. Private memory takes the old path.
The compare-and-swap catches plain stores and narrower atomics, which take no lock. One that comes before anything is stored starts the instruction again. One that changes the second word between the two stores kills the program with a message.
The lower word goes first, since that is where a list keeps the pointer that narrower atomics change.

600,000 contended updates by two processes take under 8 s with the guest's start (`x86-atomics-lose-updates`, four cores of an AMD EPYC, one run).

**What stays wrong.** A plain load in another process can fall between the two stores, and see one word new and the other old. A SIGKILL there leaves half of the update.
An unaligned plain load that spans both words can so read a value that never was. Only the first option ends that.

**Tests,** in `tests/defects/programs`: `x86-atomics-lose-updates`, `x86-wide-atomics-lose-updates`, `x86-advice-is-dropped`, `x86-dead-owner-keeps-its-lock` and `x86-ended-thread-keeps-its-lock`.
