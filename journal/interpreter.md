# The interpreter's shape

> **Later.** There is now a [translator](translator.md). The interpreter runs cold code, and is still its oracle. An SC no longer succeeds
> where a change could be seen: see [reservations.md](reservations.md).

## The problem

Whole Linux jobs run on the interpreter until there is a translator, so the aim was 250 MIPS. But it is also the
translator's oracle, any access may park the vCPU, and a code page can be written by another node at any time.

## The choice

**Fetch every instruction every time, and cache only its decoding.** An entry holds the four bytes that it was decoded
from, and is used only if the bytes just fetched are the same. That is true for every vCPU and for ever, so one cache
(512 KiB) serves a whole worker thread, and coherence, rollback and `fence.i` need do nothing about code.

Two other shapes were weighed by argument, and not built. Decoded *pages* would save the fetch and the comparison, but
need an invalidation protocol that reaches every store, DMA and rollback, and an oracle should not share that risk with
the translator. No cache at all would repeat the scattered immediates of compressed instructions on every execution.

**Stretches.** The inner loop runs only instructions that cannot change privilege, translation or interrupts, so it checks
none of them. Every system instruction and trap leaves it. The outer loop then looks at everything again, which is why no
CSR write needs to know what it affects.

**Guest accesses are inline assembly**, one x86-64 instruction each. Rust's atomics do not cover misaligned or mixed-size
races, and a volatile access that races is still undefined.

**SC is a compare-and-swap on what LR read.** A reservation then needs no page to stay, and survives a miss, a checkpoint
and a move. The price is that an SC succeeds if the word was changed and changed back, which the specification forbids
and QEMU also does. Locks, counters and compare-and-swap loops cannot tell.

## Measurements

`cargo bench -p spanvm-cpu`, in MIPS of the thread's own processor time, under Sv39 with 4 KiB pages. The host was a
32-core AMD EPYC virtual machine with a load average of about 35, so the noise is large. The two versions ran side by
side, three times.

| Workload | Register numbers as masked bytes, operands by value | As an enum, operands by reference |
|---|---|---|
| Quicksort of 16 MiB | 189, 184, 191 | 273, 293, 274 |
| k-mers into 256 KiB | 206, 202, 214 | 326, 298, 313 |
| k-mers into 32 MiB | 48, 56, 71 | 49, 70, 77 |
| k-mers into 512 MiB | 21, 22, 22 | 22, 26, 25 |
| Uncontended locks | 140, 154, 143 | 140, 153, 224 |
| Floating point | 58, 112, 58 | 59, 87, 65 |

The wrong guess was that masking a register number costs nothing. The disassembly showed the compiler loading the three
operand bytes as one word, then shifting and masking each out. The two changes were made together, and were worth about
half as much again on code that stays in the host's caches.

So the aim is met only by such code. A random access to a large table dominates the few dozen instructions around it:
see `software-tlb.md`. Floating point always goes through SoftFloat; no host fast path has been tried.
