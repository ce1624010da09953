# Twenty vCPUs, three cores, and the host's memory

**The problem.** An assembler's vCPUs end up on one node, so no cluster can beat what three cores do with all the RAM. The aim was to halve that time.
It was not halved: it fell by 22% for idba, 34% for abyss and 30% for minia.

## How it was measured

The machines are virtual, with 8 or 32 AMD EPYC cores at 2.9 GHz and no performance counters. Their hosts have other tenants: one binary took 57 s and 73 s for the same job.
So choices were made by running the variants **at the same time**, either sharing one core or on three cores each.
Samples of `perf` were matched to a dump of the translated code, and blamed on the host instruction before them.

| Share of all samples, whole genome, before | idba | abyss | minia |
|---|---|---|---|
| Translated code | 84% | 84% | 64% |
| in the guest's own loads, about | 43% | 32% | 29% |
| in reading a window's line | 16% | 13% | 9% |
| in finding a page's entry | 2.5% | 5.6% | |
| Billion instructions with 20 vCPUs, and with 3 | 152, 149 | 165, 136 | 62, 57 |

So spinning wastes little, except in abyss. These programs wait for memory, and a miss of the host's caches costs 200 ns here.

## What was kept

**Lines in three arrays.** A line was 32 bytes, so the lines of idba's heap did not fit a core's cache, and a random access missed twice in a row. A C program that chases
pointers through such a table, with four runs for each layout:

| Nanoseconds for an access | no table | 32 bytes a page | 16 | 8 | 8, and a tag of 8 elsewhere |
|---|---|---|---|---|---|
| 64 MiB | 194 to 198 | 317 to 447 | 231 to 329 | 210 to 231 | 207 to 233 |
| 128 MiB | 192 to 218 | 285 to 494 | 228 to 271 | 206 to 214 | 226 to 363 |

At 256 MiB the noise hid everything. Huge pages for the table changed nothing. The last column is the design: the host predicts the tag's check, so only the *addend* is waited for.
A line no longer has the physical address, which only LR and SC wanted. They compare virtual addresses, and it is worked out if the interpreter needs it.

**A shorter lookup.** A register points to the window, at the cost of `a6`'s, and its low bits are also the operand of the `bextr` that picks the line. An access is six host
operations where it was eight.

*The first version had lines for 4 GiB.* One run of idba in three then spent 8% of its time refilling lines, against 1%. We take it that Linux had put two heaps a multiple
of 4 GiB apart, but did not confirm it. Now there are lines for 64 GiB, which is 384 MiB of addresses for each window. Under `ulimit -v` there are lines for 1 GiB.

**Groups across branches.** Accesses shared a lookup only within a block and off one register, and a group that crossed a page was interpreted: 3% of abyss. Now a group
follows copies and small additions through a whole run, four can be open at once, and a failed lookup goes to a second copy of the code.

**A cache of jumps** in the window for code takes the place of three dependent loads with one.

These four went in together, and were not timed apart. CPU seconds for one vCPU on the short input, with both versions sharing a core:

| | idba | abyss | minia | gzip, sort, awk and `ls`, not looked at while tuning |
|---|---|---|---|---|
| Before | 42.1 | 40.0 | 21.5 | 12.1 |
| After | 34.8 | 32.5 | 19.4 | 11.7 |

**Stints.** With 3 vCPUs the jobs took 56, 40 and 21 s, and with 20 they took 69, 73 and 40 s, in single runs at different times. The vCPUs changed places every 200,000 instructions.
Now one that runs a program keeps its core for its share of a *round*, unless something more urgent waits. Seconds with and without, side by side:

| Round, in million instructions | idba | abyss | minia |
|---|---|---|---|
| 40 (chosen) | 43.1, 45.7 | 42.2, 48.8 | 25.6, 28.9 |
| 400 | 41.2, 44.3 | 44.7, 48.1 | 25.3, 26.8 |

The price is that a vCPU which its timer wakes may wait some tens of milliseconds for a crowded core.

## The result

`3939db6` against `4d27330`, turn about on a quiet machine of 32 cores, on one unprotected node. Seconds are the median and range of three runs. Both gave contigs of the same total length.

| | | Before | After |
|---|---|---|---|
| 20 vCPUs on 3 cores | idba | 59.5 (53.6-61.4) | 46.2 (45.2-47.5) |
| | abyss | 69.6 (67.1-74.0) | 46.0 (44.1-48.3) |
| | minia | 41.1 (33.4-41.3) | 28.9 (26.1-29.8) |
| 20 vCPUs on 32 cores | idba | 22.9 (22.8-29.0) | 21.1 (20.3-21.9) |
| | abyss | 15.0 (14.9-19.6) | 13.0 (12.2-16.0) |
| | minia | 21.4 (19.4-23.5) | 17.5 (16.3-20.4) |
| 1 vCPU, short input | idba | 29.4 (28.3-33.3) | 22.9 (22.6-24.6) |
| | abyss | 39.1 (37.1-40.9) | 27.3 (27.0-29.1) |
| | minia | 21.3 (20.4-21.4) | 14.8 (12.6-16.7) |
| | gzip and the rest | 10.1 (9.4-10.5) | 8.4 (7.6-8.9) |

The runs on 3 cores and on 1 vCPU went on side by side. QEMU was not run. If it and the boot are as they were, [`speedup_vs_qemu`](cpu-benchmark.md) would be about 3.1, against a goal of 4.

On ten protected nodes, turn about on a machine of 8 cores of which nine nodes shared five, abyss went from 83 and 76 s to 67 and 65, idba from 139 and 102 s to 137 and 84, and minia from
46 s to 42. For idba that is less than its own variation. The fullest node's peak resident size rose by 7 to 32 MiB.

## What failed, or was not built

**The host's own MMU** would remove the lookup. But with two other threads running, mapping a page took 9 to 13 µs and unmapping it 30 to 32 µs. A gathered node loses
100,000 pages a second.

**Guessing the addend.** Each load remembered its last addend and went ahead with that, so that a chain of pointers ran at the host's own pace. A load that guessed wrongly too
often patched its guess out. It was slower on everything. CPU seconds, with all four sharing a core:

| | idba | abyss | minia | gzip and the rest |
|---|---|---|---|---|
| No guess | 37.1 | 44.9 | 27.7 | 12.8 |
| Given up at a wrong guess every 20,000 cycles | 37.6 | 45.7 | 29.8 | 13.9 |
| every 2,000 | 38.0 | 48.5 | 30.7 | 13.8 |
| The first, and for the stack too | 38.2 | 48.5 | 30.2 | 14.1 |

**Fewer host instructions.** Not loading a register that has just been stored, adding to one in memory, and translating a call's target with its caller, all together:
21.0, 19.8, 13.3 and 8.0 CPU seconds, against 21.0, 20.0, 13.1 and 7.9 without. Not kept.

These were counted, and left alone:

| | What it could gain |
|---|---|
| More registers, by an allocation for each loop | Little on this host, which forwards a store to a load for free: load, add and store took 0.45 ns a turn. |
| Fewer fences | A fence is already a locked `or`, of 8 ns. All of them are 0.6% of the samples. |
| Checking the page tables at a wide fence, and keeping what has not changed | minia walks 11 million times, abyss 3 and idba 2: 5 to 10% of minia, and 1 to 2% of the others. |
| Traps, CSRs and floating point in line | There are 5 to 21 million errands of all kinds, in 60 to 150 billion instructions. |
| Looking for spins less often | 1 to 2%. |

## A bug that the new tests found

A floating-point instruction that straddles two pages, and made a NaN, left translated code with its flag already raised. An interrupt at that point saw the flag one instruction early.
It was older than this work, and came up when the random programs were given more kinds of groups. The first fix kept the old flags just below the host's stack pointer, where the call that
renews the budget overwrote them, and the node would have crashed. The usual billion instructions passed, and the fourth billion did not. It now has a test of its own, and that billion and twelve more have passed.

## Wrong guesses

- That preempted lock holders and barriers were the cost of twenty vCPUs. idba retires 2% more instructions than with three.
- That the lookup's latency was what was left, and worth three more operations.

## What is left

About two fifths of idba is its own cache misses, one at a time. A core has six other vCPUs waiting, so it could prefetch at a load that often misses and run another meanwhile. That
needs a way to find such loads, and a worker that holds two vCPUs at once. It was not built.

With a core for each vCPU, 13 to 14% of idba's samples are in the scheduler's shared queues, presumably for vCPUs that spin. Whether that delays the others was not measured.
