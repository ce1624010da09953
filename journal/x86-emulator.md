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
| `amocas.q` and misaligned atomics in spanvm's CPU | Exact, and the fastest. We guessed that it needed work in the interpreter, the translator, lines and chunks, and put it off. Taken [later](#amocas). |
| Refuse whenever another process maps the page | Exact, but only the child dies. A parent that ignores its status still prints a wrong count, and every lock-free list in shared memory stops working. |
| Refuse only if both words change | Exact for counters, and refuses the usual use, which is a pointer with a tag. |
| **A lock for all emulated processes, and each word stored by compare-and-swap** | Taken at first, and kept for operands that span two lines. |

The lock is `flock` on the emulator's own file, which every container and user reaches as `/proc/self/exe`, and which a death frees. Private memory takes the old path.
The compare-and-swap catches plain stores and narrower atomics, which take no lock. One that comes before anything is stored starts the instruction again. One that changes the second word between the two stores kills the program with a message.
The lower word goes first, since that is where a list keeps the pointer that narrower atomics change.

600,000 contended updates by two processes take under 8 s with the guest's start (`x86-atomics-lose-updates`, four cores of an AMD EPYC, one run).

That left a wrong answer. A plain load in another process could fall between the two stores, and see one word new and the other old. A SIGKILL there left half of the update.

## `amocas`

The guess was wrong: the instruction takes thirty lines of the interpreter, and one `lock cmpxchg16b`. The translator leaves it to the interpreter, and lines and chunks see an update of some words of one line, as for any other atomic.
A word or a double may lie anywhere in a line, so the emulator serves every unaligned atomic by one `amocas.d` on the eight bytes around it. It stops no thread for either, on private memory too.
The extension is not announced, so that no kernel or library begins to use the slow path.

| One run each, on four cores of an AMD EPYC | Two stores under a lock | `amocas` |
|---|---|---|
| Halves seen in `x86-atomics-tear`, of 16-byte and of unaligned updates | 9,983 and 8,437 | 0 and 0 |
| `x86-atomics-lose-updates`, with the guest's start | under 8 s | 3 s |

The first also saw none on three spread nodes, with default lines, `eager` and `eager-chunks`.

## What stays

An operand that spans two cache lines still takes two stores under the lock. One plain load of it can tear on a real x86-64 too, but two loads in order cannot, and SIGKILL cannot leave half there.
If a narrower store changes the second part between the two, the program dies of SIGBUS and says why.

| Option | |
|---|---|
| A split lock on the host | It cannot span two frames, and a host may throttle or kill the node for it. |
| Stop the node's other vCPUs for one instruction | Exact, but it needs a new exit, the stop-the-world lock, and pins that outlast it. Not built. |
| SIGBUS, as under Linux's `split_lock_detect=fatal` | It would end counters that are right today. |

With `QEMU_CPU=max` a program may take an aligned 16-byte load for atomic, and QEMU makes that so only among its own threads.

Looked at again, none of these was taken. SIGBUS only where both parts change would still end every counter that carries into its second line, and a child that dies so leaves its parent a wrong count.
`amocas.q` could serve the 16-byte load, but not on a mapping that is only readable, and it would dirty the pages of a mapped file.

## What else is missing

| | |
|---|---|
| `sched_getcpu` always gave 0 | Mended: QEMU's vDSO now asks Linux (`x86-is-always-on-cpu-0`). |
| `popen` fails with `ENOMEM` beside mappings that exceed the guest's memory | QEMU makes `vfork` a `fork`, which Linux refuses for those. Open. |
| `set_mempolicy`, `mbind`, `io_setup` and `io_uring_setup` give `ENOSYS` | Open. Passing the first two on would let programs move pages between nodes, which no job was timed with. |
| A RISC-V program's `sysconf` gives a cache line 0 bytes, where an x86-64 one gets 64 | The device tree has no caches. Linux would build its scheduler's domains from them, so they need timing first. Open. |

**Tests,** in `tests/defects/programs`: `x86-atomics-tear`, `x86-atomics-lose-updates`, `x86-wide-atomics-lose-updates`, `x86-advice-is-dropped`, `x86-dead-owner-keeps-its-lock` and `x86-ended-thread-keeps-its-lock`.
