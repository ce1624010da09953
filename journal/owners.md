# Dividing the engine among owners

**Problem.** We wanted to add a second way to reach memory, by the cache line, and found no place to put it. The engine's files were small,
but they were all one type: `Machine` had 34 fields and 194 methods in 24 files, and 22 of those files formed one cycle of calls. Any method could
take any lock. Heuristics also held mechanism that safety rests on. Every TLB fill went through the file about compression, and a cut's write-back
through the one about working sets. So only one heuristic could be switched off, and we could not show that the rest were there only for speed.

**Options.** Both divide the state among four owners: memory, the vCPUs, the checkpoints and the devices.

- *Owners call each other through traits.* This is the smaller change. But memory would still wake a vCPU with a shard locked, so the nested locks
  would stay, and so would the cycle, now hidden behind an interface. Not built.
- **Owners return effects, and one place routes them.** Chosen. Memory returns whom it has woken, a vCPU returns what it wants sent, and
  `dispatch/` passes each on once the owner's locks are free. No effect outlives the caller's hold on the stop-the-world lock, so a cut never finds one pending.

**The exception.** The devices hand their effects over while they are still locked. If two workers each routed theirs afterwards, an interrupt line that
was raised and then lowered could arrive the other way round. `devices.rs` says so at its top.

**Services.** Three things fitted no owner, since every owner needs them: the scheduler, the CPU backend and policy. They lie below the owners and know
nothing of them. Policy is a crate of its own, which cannot reach a page, a vCPU or a socket. [Each heuristic](../docs/heuristics.md) has a switch, and the simulator
passes with all of them off.

**How we know that behaviour did not change.** The simulator's *fingerprint* is a hash of every message and the time at which it was sent. It was equal before
and after on 800 runs: 100 seeds in each of 8 setups. That held at the first try, and again after we had ported three fixes that were made meanwhile.
The simulator has one thread, so this says nothing about races, which have [checks of their own](interleavings.md). Nor does it measure speed.

**The result,** counted by a script over the engine's source just after the change:

- One type, the dispatcher, has `impl` blocks in three files. No other has them in more than one.
- There is no cycle of imports between the engine's top-level modules, and no owner imports another.

A plain miss can be followed through ten files, which [architecture.md](../docs/architecture.md#one-miss) lists. That leaves out the leaves that it
only calls, such as the vCPU's slot and the encoding of messages.

**Is it slower?** The assemblers show no slowdown, but the runs are too noisy to rule out one of a tenth. A single miss or interrupt may be about a tenth slower: see the second table.

We timed `b996f86`, just before the change, and `7b67dab`, just after it, turn about, three times each. The machine was a virtual one with 32 AMD EPYC cores, which ran nothing
else, but its host had other tenants. Each round began with `spanvm-bench fault --figure read,interrupt --runs 3 --seed 1`, whose medians are below. Then each assembler ran once,
on the reads of `spanvm-bench reads --short --seed 1`, with 20 vCPUs on ten protected nodes of 3 cores. `spanvm-bench assemble` always runs QEMU first, and we had no time for that. So we gave its commands
to `spanvm run` ourselves, with [the baseline's](baseline.md) sizes of memory, and took `job_seconds` from `--summary`.

| | Before, run by run | After, run by run | Before: median (range) | After: median (range) |
|---|---|---|---|---|
| idba, s | 13.4, 23.5, 14.8 | 15.0, 18.7, 13.2 | 14.8 (13.4-23.5) | 15.0 (13.2-18.7) |
| abyss, s | 25.9, 41.5, 20.6 | 24.5, 25.0, 20.4 | 25.9 (20.6-41.5) | 24.5 (20.4-25.0) |
| minia, s | 33.7, **not finished**, 26.1 | 29.5, 28.2, 28.6 | 33.7 (26.1 to not finished) | 28.6 (28.2-29.5) |
| A page read, µs | 28.7, 55.9, 26.7 | 44.3, 49.9, 27.1 | 28.7 (26.7-55.9) | **44.3** (27.1-49.9) |
| Bare TCP for it, µs | 14.9, 14.9, 15.2 | 18.7, 21.5, 15.2 | 14.9 (14.9-15.2) | 18.7 (15.2-21.5) |
| `read_vs_floor` | 1.93, 3.52, 1.76 | 2.01, 2.28, 1.79 | 1.93 (1.76-3.52) | 2.01 (1.79-2.28) |
| An interrupt, µs | 23.3, 42.3, 21.5 | 41.5, 32.3, 22.5 | 23.3 (21.5-42.3) | **32.3** (22.5-41.5) |
| Bare TCP for it, µs | 14.0, 18.7, 13.9 | 18.8, 18.4, 13.7 | 14.0 (13.9-18.7) | 18.4 (13.7-18.8) |
| `interrupt_vs_floor` | 1.66, 2.07, 1.59 | 2.22, 1.76, 1.61 | 1.66 (1.59-2.07) | 1.76 (1.61-2.22) |
| The cores' wait for the host, s | 4.1, 400.6, 0.2 | 2.7, 50.1, 0.1 | | |

- **The host disturbed the second round, and the old code more,** which flatters the new. Our time limit stopped that run of minia after 59 s, boot included, and the median counts it as the slowest.
- **The medians of a read and an interrupt are 54% and 39% worse.** They lie within the old code's range, but only because of its disturbed run. Bare TCP, which runs none of the engine, was also a quarter to a third
  slower in the new code's first two rounds, so we suspect the host. We have not shown it.
- **The third round was quiet for both.** There the new code took 11% less for idba, 1% less for abyss and 10% more for minia. A read took 0.4 µs longer, and an interrupt 1.0 µs. That is one pair of runs.
- All 17 finished assemblies passed `spanvm-bench check`, with the same share of the genome before and after. All six of abyss's also held 31 31-mers that are not in the genome. None was compared with QEMU's.

**We timed the same two commits again,** on a machine of the same kind, turn about, and this time with QEMU. Each round ran `spanvm-bench fault --figure read,interrupt --runs 5 --seed 1`, and then
`spanvm-bench assemble --short --runs 1 --seed 1`, with `--figure vs-qemu` for idba and abyss and `--figure protection` for minia. We allowed a round 335 s, which was too little: five of the six were stopped in minia's part.

| | Before, run by run | After, run by run | Before: median | After: median |
|---|---|---|---|---|
| idba, s | 12.2, 12.0, 16.0 | 17.7, 12.5, 14.8 | 12.2 | **14.8** |
| QEMU for it, s | 15.6, 16.7, 21.4 | 21.1, 16.0, 18.3 | 16.7 | 18.3 |
| abyss, s | 30.8, 21.7, 32.2 | 29.4, 20.5, 36.5 | 30.8 | 29.4 |
| QEMU for it, s | 22.7, 17.2, 26.1 | 21.9, 16.4, 25.4 | 22.7 | 21.9 |
| minia, s | 36.3, 27.0, 33.7 | 24.9, 26.6, not reached | 33.7 | |
| minia unprotected, s | stopped, 23.7, 26.9 | 23.6, 24.2, not reached | | |
| A page read, µs | 27.5, 27.5, 27.5 | 41.9, 27.5, 31.1 | 27.5 | **31.1** |
| Its 99th percentile, µs | 75.1, 75.1, 73.5 | 113.5, 87.1, 93.5 | 75.1 | **93.5** |
| Bare TCP for it, µs | 15.1, 14.4, 14.8 | 16.7, 15.9, 15.4 | 14.8 | 15.9 |
| An interrupt, µs | 22.1, 22.1, 21.7 | 25.9, 24.3, 22.5 | 22.1 | **24.3** |
| Its 99th percentile, µs | 52.7, 50.7, 51.9 | 79.1, 67.9, 60.7 | 51.9 | **67.9** |
| Bare TCP for it, µs | 13.9, 9.6, 13.7 | 13.3, 13.5, 13.7 | 13.7 | 13.5 |
| The cores' wait for the host, s | 328.1, 1.5, 44.6 | 77.6, 10.8, 454.0 | | |

- **The assemblers again show no slowdown beyond the noise.** idba's median is 21% worse, but within the old code's range. In the second round, the quietest, the new code took 4% more for idba, 6% less for abyss and 1% less for minia.
- **A read and an interrupt may well be slower.** Their medians are 13% and 10% worse, and outside the old code's range. The interrupt and both 99th percentiles were worse in all three rounds. Bare TCP was 7% slower for the read
  and no slower for the interrupt, so we can no longer put it all down to the host.
- idba's and abyss's 31-mers were exactly QEMU's in all six runs. So **QEMU's abyss holds the same 31 31-mers that are not in the genome,** and they are not spanvm's doing.
- minia's contigs held 99.92% of the genome and nothing else. In the four rounds that got so far, two for each commit, they were 152 31-mers from QEMU's first run: 76 more and 76 fewer, all in the genome.
  Only once was there time for a second run of QEMU, with the old code. It differed from the first by 152 too, and agreed exactly with spanvm. For the new code that comparison was never finished.

Last, we ran `fault` eight times each, turn about, on a quiet machine, for `b996f86` and for `ea3f322`, which has lines too. Each run's first trial gave an interrupt 13.1 to 13.9 µs before (median 13.1) and
13.5 to 13.9 after (13.7). A read took 16.3 to 24.1 µs before (16.9) and 16.7 to 24.3 after (17.1). **So an interrupt is about 4% slower,** and a read by little or nothing. We have not found where that goes.

**One planted bug now escapes its checks at times.** With `dropped-delta`, the damaged guest often hangs before it can print a wrong answer. Such a run fails `Pause`, `Stall` and `Liveness`, but the hunt asks for
`Guest` or `Output`, and two hunts of three ended without either. We do not know whether it did the same before. [A scenario of its own](lost-data.md) now catches it.

**The words changed too.** The engine had some sixty words of its own, such as seat, attic and usher, and four of them meant more than one thing. A reader could not
look any of them up. [The index](README.md#old-words) has the old ones beside the field's.
