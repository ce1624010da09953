# The figures of the first release

> **Later.** These left the manual because they no longer describe the code. [docs/performance.md](../docs/performance.md) has the present ones.

**Ten protected nodes assemble the benchmark's genome in 1.4 to 1.6 times QEMU's time, but slower than one node would if it had the memory.** They pool their memory. They pool their cores only for programs
whose threads keep to themselves, and these assemblers' threads do not.

**That holds only while the busy data fits in one node, compressed.** On *E. coli*, which is 2.8 times as long, it does not, and the job is many times slower. [Access by line](lines.md) is the
intended cure, and does not yet meet its bars.

[benchmarks.md](../docs/benchmarks.md) defines each figure and gives today's bars. Several have been raised since these runs, and this page names the bars of their time.

## The main job

```
spanvm-bench assemble --figure vs-qemu --job idba,abyss,minia
```

That is the whole genome on 10 protected nodes of 3 cores, with 20 vCPUs, and with each node's memory capped at an eighth of the guest's plus 32 MiB. The machine was a virtual one with 32 AMD EPYC cores, on a busy host.

![Seconds for each assembler](performance.svg)

| Seconds, run by run | spanvm | QEMU, in the same round | Ratio of medians | Worst round | Misses in a million instructions | Before [compression](packing.md) | The baseline's ratio |
|---|---|---|---|---|---|---|---|
| idba | 154.8, 80.1, 79.8 | 103.7, 57.6, 54.4 | 1.39 | 1.49 | 2 | 2.97 | over 52 |
| abyss | 62.8, 62.7, 67.1 | 45.2, 42.5, 43.6 | **1.44** | **1.54** | 3 to 4 | 1.68 | over 41 |
| minia, not run again | | | | | | 0.68 | 10.2 |

So `worst_vs_qemu` is 1.44 against a bar of 3, and the goal of 1 is missed.

- In [the latest runs](bugs/README.md) idba took 1.6 times as long as QEMU, and abyss 1.4. The hub was 151 to 178 MiB beyond its cap, which misses the bar of 160. The runs here are of `aebc479`. The host was at its busiest in idba's first round, and a compiler used two spare cores during part of it. The earlier ratios are from another hour, not from alternate runs.
- The native times, and those of one node in the plot, are from [the CPU benchmark](cpu-benchmark.md), before [the translator was made faster](faster-translation.md). minia's are of `06dc74b` and `4ef6c24`.
  [The baseline](baseline.md) is on the short input, unprotected, and two of its jobs never finished.
- Every run held over 99% of the genome's 31-mers, and none that is not in it. idba's were exactly QEMU's. **Two of abyss's had one true 31-mer more than eight QEMU runs,** which the benchmark's rule does not allow. Native
  abyss gives that 31-mer too, if it takes the reads in another order: see [the journal](judging-an-assembly.md#one-31-mer-more).
- A node's peak resident size was 78 to 187 MiB, and 212 to 297 MiB for the hub, with caps of 88 and 144 MiB. The cap is on the guest's pages: see [scale.md](../docs/scale.md#beside-the-budget).
- On machines of 8 cores, with the nine other nodes sharing five of them, protection cost idba 1.19 to 1.38 times, abyss 1.02 to 1.15 and minia 1.07 to 1.15, each against one unprotected run. That is not the benchmark's shape.

The other figures have been measured only once each, on much older code, and **only on the short input**, for which the bars do not count (`06dc74b`, a quiet machine of 32 cores, `spanvm-bench assemble --short --runs 1`).

| | idba | abyss | minia | k-mer counter | Bar | Goal |
|---|---|---|---|---|---|---|
| Seconds | 13.6 | 22.8 | 30.5 | 23.3 | | |
| Over QEMU | 0.93 | 1.46 | 0.52 | 6.6 | 3 | 1 |
| The same, with 50 µs more for each round trip | 1.08 | 1.72 | 0.97 | 11.0 | | |
| Speedup over one node with all the RAM | 0.92 | 0.74 | 0.47 | 0.04 | | 3 |
| `protection_cost` | 0.98 | 1.05 | 0.90 | 1.27 | 1.25 | 1.05 |
| `crash_cost_s` | 5.4 | 12.9 | 12.1 | none seen | 15 | 5 |

The cost of a crash has been [worked on since](pause.md), but not measured again on that machine.

### Since then it has become slower

**`d3a4561` takes about 8% longer than `96c488d`,** and was slower in all six pairs of runs. We have not found the cause. They ran turn about on the whole genome, on a virtual machine with 32 AMD EPYC cores, whose host was quiet.

```
spanvm-bench assemble --only spanvm --figure vs-qemu --job idba,abyss --guest-mib 448,896 --runs 1 --seed 1
```

| | `96c488d`, run by run | `d3a4561`, run by run | Medians |
|---|---|---|---|
| idba, s | 78.7, 78.5, 78.5 | 92.3, 82.4, 85.0 | 78.5 and **85.0** |
| abyss, s | 73.6, 74.4, 63.9 | 91.0, 80.0, 70.2 | 73.6 and **80.0** |
| idba: the hub's peak resident MiB beyond the cap of 88 | 122, 126, 134 | 125, 125, 131 | 126 and 125 |
| The most of any other node | 31, 39, 34 | 30, 40, 38 | 34 and 38 |
| abyss: the same for the hub, beyond 144 | 144, 150, 152 | 129, 150, 138 | 150 and 138 |
| The most of any other node | 48, 38, 37 | 53, 45, 43 | 38 and 45 |

- idba's ranges are apart, and abyss's overlap. The cores waited for the host for 5.3 s in all during the new code's first round, and for at most 1.3 s in the others.
- Every run held 99.07% (idba) or 99.93% (abyss) of the genome's 31-mers, and none that is not in it. QEMU did not run, so there is no new ratio, and the contigs were not compared with its own.
- The newer benchmark drove both, through `--spanvm` and `--image`. We let it accept a summary without `peak_spilled_bytes`.

## How it gets there

1. vCPUs that fight over pages are [gathered on one node](gather-or-spread.md), when a trial shows that to be faster. No setting is involved.
2. That node is a [hub](hub.md), whose whole memory caches the others'.
3. If their data does not fit, cold pages are [compressed](packing.md), and [a few vCPUs run at a time](favourites.md).
4. [Prefetch and runahead](run-ahead.md) hide the waits of a lone thread.
5. Undo and deltas are [kept by the byte](protection-cost.md), and an epoch lasts up to a second while much is written. Writing a page again [needs no round trip](credit.md).

[Split pages](split-pages.md) and [general delegation](delegation.md) were built, measured and removed.

**Where the time goes.** Most is the guest's own instructions, on three cores: one node with all the memory takes about 46 s for either job. The rest of idba's is mostly in decompressing pages into temporary frames, 12 million times. The rest
of abyss's is in some 800,000 fetches, as its threads' heaps take turns in the cache. Next we would let a vCPU give way while the host fetches a cache line, which is two fifths of idba's time on one node.

## Which programs span well

| | |
|---|---|
| Threads with their own data, which seldom call the kernel | They stay spread, and use every core. Linux's tick still costs them much: twenty `gzip`s spent half their time waiting for its pages. |
| Threads that share data, of which the busy part fits in one node | Gathered, at about one node's speed. |
| Threads with their own data, and a busy kernel or allocator | Gathered, a few at a time, at about half of one node's speed. |
| Random access to a table that is larger than a node, even when compressed | **Badly:** 50,000 to 130,000 misses a second for the whole guest. The k-mer counter took 127 to 286 s on the whole genome, on 8-core machines, where QEMU needs about 17 s on 32 cores. |

An assembly of 1.5 TB on ten full servers is the last kind, and they have no room for a hub. **Nothing measured here says that it would be fast.**

## Faults, hot pages, shootdowns and the storm

On a quiet machine of 32 cores, as medians (and the worst) of three runs. Those with a commit were of the default size and length. The others were shorter, and `storm` ran only once before.

| `spanvm-bench` | Figure | Before | After | Bar | |
|---|---|---|---|---|---|
| [`fault`](fault-benchmark.md) | `read_vs_floor` | 1.57 (1.65) | 2.06 (2.40) † | 2 | **missed, and worse than it was** |
| | `interrupt_vs_floor` | 1.57 (2.17) | 2.25 (2.53) † | 2 | **missed**; 22 µs as before, against a faster floor |
| | `scaling_efficiency` | 0.59 (0.52) | 0.67 (0.53) † | 0.8 | **missed**, by the earlier divisor of ten times one guest alone; [ten separate guests](spare-core.md) on such a host get 0.65 |
| [`hot-page`](hot-page.md) | `transfers_per_s` | 4,743 (5,268) | 1,724 (1,874) | 5,000 | `ce65923` |
| | `bystander_speed` | 1.07 (0.92) | 0.92 (0.87) | 0.85 | `ce65923` |
| | `fairness` | 0.029 (0.001) | 0.87 (0.86) | 0.25 | `ce65923` |
| | `throughput_vs_one_node` | 0.008 (0.007) | 1.08 (0.93) | 0.3 | `ce65923` |
| [`shootdown`](shootdowns.md) | `loaded_vs_quiet_p99`, never gathered | 42 (88) | 12 (15) † | 2 | **missed**; 5.2 by SBI |
| | `messages_per_node` | 2 | 2 (2) | 2 | `e72dfe3` |
| | `paused_stall_s` | 3.0 (4.4) | 2.0 (2.1) | 5 | `e72dfe3` |
| [`storm`](storm.md) | `pause_s`: homed elsewhere, on the victim | 2.11, about 2.2 | 2.10 (2.11), 2.34 (2.86) | 5 | `ce65923`, `bfed83b` ‡ |
| | `work_lost_s` | 0.23 | 0.89 (1.05), 0.75 (0.85) | 2 | the same |
| | `fault_p99_ms` | 2.4 | 2.0 (2.1), 23 (23) | 250 | the same |
| | `false_evictions` | | 0 | 0 | the same |

† Measured later, with [a dedicated poller](shootdowns.md) and [staging on the spare core](spare-core.md).

‡ With the pages on the victim, it was the first node each time, whose loss is the hardest. **Before that commit this broke the promise, with 9.04 and 8.11 s in two runs of three.** One commit after the fault can still take 1.4 s, so
[the slack is less than it looks](storm.md#the-slow-commit-found). One run at `e72dfe3` with the pages elsewhere paused for 1.81 s.

Each journal entry says where the rest of the time goes, and what we would try next.

## What would carry over to hardware virtualization

| | |
|---|---|
| Gathering by trial, the hub, load control, compression, credit, prefetch, write-backs, undo by the byte, holding ticks back | They need only page faults, dirty bits and a count of instructions. |
| Shared TLBs | Not needed: vCPUs share a nested page table. |
| Seeing a spin | In part: hardware traps `pause`, but not a loop without it. |
| Runahead, delegation and the write predictor | They need an emulator for a few instructions beside the hardware. |

## The README's table, at `f783b85`

| Seconds, on *H. pylori* with a hub | idba | abyss | minia, older code |
|---|---|---|---|
| spanvm, 10 nodes | 95, 89 and 84 | 68, 74 and 68 | 100 |
| QEMU, one process | 56, 57 and 56 | 51, 48 and 48 | 147 |
