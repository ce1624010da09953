# Deleting what far memory has replaced

**The problem.** There were 52 switches for heuristics, and most had been made for gathered vCPUs, before [chunks](chunks-by-default.md) gave a large table to spread ones. [The first attempt](ablation.md) deleted none.

**The rule.** A mechanism goes when the jobs that it was made for are at most a fifth slower without it.

**The result.** Seven went, with about 3,300 lines. That leaves 45, of which 39 are among the first 46. The aim was 25, and **it is missed.**

## How it was measured

One build, e86e697a, with `SPANVM_WITHOUT`, on ten cores of a machine whose other 22 were busy. Guests were protected, and the reads are from seed 1 of *H. pylori*; *short* is its first 400 kb.
**Most figures are single runs.** Equal settings differed by a fifth in assemblies and by far more in shootdowns, so they can show only a large loss. A finished assembly was checked only by its number of contigs, which was the same in each pair.

*The seven* below are `remote-runahead`, `sweep`, `load-control`, `affinity`, `doorbell`, `spare-poller` and `busy-poll-window`.

| Job | Shape | Without | With | Without |
|---|---|---|---|---|
| idba, short | Ten nodes of one core and 64 MiB, no hub, 50 µs added | Scouts, sweeps, splitting | 29.3 s | 31.6 s |
| abyss, short | Ten nodes of 144 MiB with a hub, `SPANVM_CORES=3` | The seven | 29.0 s | 26.1 s |
| minia, short | The same, with 120 MiB | The seven | 53.6 s | 51.5 s |
| Two abyss of four threads, short | Three nodes of three cores | The seven, and grouping | 37.1 s | 38.0 s |
| abyss, short, `-b 1G`, 32 vCPUs, stopped at 130 s | Ten nodes of one core and 300 MiB, no hub, 1.5 ms added | Scouts, sweeps | 12.1 billion instructions | 12.4 |
| The same on the whole genome, from 20 to 36 s | | Scouts, sweeps | 170 to 200 MIPS | 90 to 120 |

| Three nodes of three cores, two runs of 2 s | With | Without the seven |
|---|---|---|
| Loaded shootdown by SBI, 114 vCPUs: median, µs | 66, 134 | 136, 173 |
| Its 99th percentile, ms | 0.5, 14.7 | 6.4, 5.2 |
| By interrupts: median, ms | 2.5, 1.2 | 1.4, 3.4 |
| Its 99th percentile, ms | 58, 52 | 47, 68 |
| A page read, µs (the floor) | 28 (15), 26 (14) | 20 (9), 28 (14) |
| An interrupt, µs (the floor) | 25 (14), 19 (14) | 20 (8), 23 (9) |
| `scaling_efficiency` | 0.66, 0.84 | 0.66, 0.78 |

## What went

| | Why | What it costs |
|---|---|---|
| [Scouts](remote-runahead.md) | They ran only for gathered vCPUs that own lines. In the first four jobs above there was one trip in all. | **Behind slow links they did run, and abyss loads its filter more slowly without them:** the short input's loading ended at about 112 s for 86, and the last row is worse. The next phase was twice as fast without, at about 100 MIPS for 50, so both had got as far at 130 s. That shape suits them best, since the gathered node's one core is the limit. On [real machines](slow-tables.md) that node mostly waits, and then sends no scout. |
| [Sweeps](lone-threads.md) | A lone thread's table now stays far, and chunks [scan](links.md) it. | They had no counter. A rehash by a gathered thread on owned lines took two to three times as long without them, and that case was not timed again. |
| [Splitting](split-lines.md) | It was off once any program had run, so by default it had only the first program's first epoch. [Bouncing pages](ordinary-programs.md) turn far instead. | Nothing. Rights to single words stay in the protocol of lines, where gathered vCPUs still come by them. |
| [Grouping](phases-and-groups.md) | No group was formed for the two assemblers that it was made for, since their tables turned far. A lone abyss or minia was grouped ten and four times, and each is a move that empties every TLB. | Two programs that fight, with no far table, are now gathered on one node. Grouping once gained such a pair 10 to 20%. |
| [Load control](favourites.md) | It was off while a node rents, and a cache that thrashes now rents. abyss and minia were no slower without it, and missed less. It had also [starved the kernel](bugs/kernel-waits-behind-programs.md). | The whole genome, on which it once halved abyss's time, was not run. |
| `affinity`, `doorbell` | No gain was seen on shootdowns, here or in the first attempt. | The noise would hide the sixth that [each once gained](shootdowns.md). |

**A wrong guess:** that scouts never ran any more. Slow links had brought owned lines back, and scouts with them.

**A trap:** `SPANVM_WITHOUT=grouping` also stopped vCPUs from reporting their address spaces, which other rules read. Those reports stay.

Chunks' memory had been counted under the scouts' in a node's overhead, since no node had both. It is now a term of its own.

## What stays

These are single runs of the build after those deletions. On the slow link, abyss runs on pages for its first 15 to 20 s, while its filter is sparse, so the figures are from the last 6 s of 30.

| | Job | With | Without | Verdict |
|---|---|---|---|---|
| Owned lines | abyss on the whole genome, 1.5 ms added | 90 to 120 MIPS, from the table above | 12 to 21, with `SPANVM_LINES=never` | They stay. |
| `deep-runahead` | The same | The same | 11 | It stays. Lines are no better than pages without it. |
| The hub | abyss, short, on nodes of 144 MiB | 26 to 34 s | Stopped at 70 s, with 14 of about 38 billion instructions done | It stays. |
| Compression | The same | 26 to 34 s | 26.7 s | **No figure of today's keeps it.** It was [made for](packing.md) whole genomes, which were not run. |
| `write-predictor`, `worker-queues`, `busy-poll-window` | The same | 26 to 34 s | 26.4 s | Nor these. A gathered job does not try the first, and the last was not timed on chunks, which wait for round trips. |
| `spare-poller` | `scaling_efficiency`, above | | No clear loss | It is at work in the main job's shape, of two vCPUs on three cores, where its absence was not timed. |

The last three rows are the next to try. `dma-prefetch` and all others were not timed, and those that protect the five-second pause were left alone.

## The tests that changed

| Was | Is |
|---|---|
| The simulator's `all_of_that_holds_where_scouts_find_the_lines` | `…where_runahead_finds_the_lines`: the same seeds and work, which must reach runahead and lines. |
| `…wherever_groups_put_the_vcpus` and `chunks_are_atomic_while_vcpus_move`, which shuffled vCPUs | The same seeds, with random advice on every node. They must reach 100 and 30 gatherings. |
| `thrashing-lines` waited for a scout's finding before its last fault. | It waits for runahead. |
| The unit tests of sweeps, splitting, grouping and load control | They went with their code. |
