# Where the time goes

The main job, at full size and on one machine, before the work on far memory. Later tables are added below as the system changes.

## At 560f235c

Single runs with default settings. The figures are differences between the counters of `spanvm status --json`, read once a second, while the
guest printed ten lines a second. Every run that ended gave right contigs or the right digest.

**One machine runs nearly all of the instructions, and the others wait.** So no phase has a tail in the usual sense: the other nodes never begin
it, and half, 90% and all of the work end together, on that machine. The exception is abyss's loading on ten nodes of one machine, where all run and all wait for lines.

### At full size

64 machines of 8 cores and 32 GiB, 384 vCPUs, `--memory 1440G --node-memory 26G`, two parities. A link has a round trip of 1.2 ms (2.4 ms for the slowest 1%),
and carries 176 MiB/s. All 384 vCPUs were gathered on one machine throughout. No job could be run to its end, so the long times are projections.

| Phase | Measured | The limit, and how it is counted | The vCPUs' time, and what they waited for |
|---|---|---|---|
| Boot, until the job starts | 292 s | About 30 s: one node boots this guest in 25 | 90 s with one vCPU at work. Then 140 s in which they waited 80% for pages: one machine wrote all 21 GiB of Linux's page records through its own link |
| `abyss-bloom-dbg -b 1200G -j 384`: one thread zeroes the filter | 10 MiB/s, so **35 hours** (from 60 s) | 6 minutes: 0.3 s a GiB, since zeros need not travel | One thread, waiting for one page after another |
| `idba_ud`, 384 threads, *E. coli* | 78 of 442 G instructions in 100 s, when it was stopped | About 130 s for all | 12 to 46% running or spinning, and up to 66% waiting for pages |
| 384 threads fill memory | 115 MiB/s, so **3.5 hours** (from 20 s) | 4.5 minutes: 64 links, with each byte sent to two parities | 57% waiting for pages, all behind one link |
| That machine is destroyed in the fill | **No output for 12.1 s.** Two parities again within 45 s, with only some 25 GiB written | 5 s is promised | The new view came about 10 s before the first output, while the next machine's cache was cold |

Shortly after the loss the median machine used 20% of its cores, and the gathered one 88%. `status` gave figures for only 16 of the 64 nodes.

On ten such machines, with 64 vCPUs and 200 GiB, the filter was zeroed at 80 MiB/s, with 460 misses a second of 1.6 ms each, and almost nothing on the links.
The gathered node kept a frame for every page of zeros. In the benchmark's shape on those machines, idba had run 251 G instructions after 236 s, and had fallen to 36 MIPS.

### On one machine of 32 cores

*E. coli*, 20 vCPUs, in seconds, on an Intel Xeon. Ten nodes have three cores each, and are protected. The *floor* is two passes over the instructions, 0.67 µs of a core
for each far line, and the round trips that depend on each other. *Tight* has no hub, and 50 µs more for each round trip.

| | One node, all cores | QEMU | The floor | Ten nodes | Over QEMU | Tight |
|---|---|---|---|---|---|---|
| idba | 73 | 131 | 128 | **586** | 4.5 | not done in 855, at 400 of 442 G; its host was busy |
| abyss | 31 | 106 | 116 | **568** | 5.4 | at d2fd8cd6, with chunks: not done in 414, at 250 of 410 G |
| minia | 32 | 94 | | 129 | 1.4 | |
| The k-mer counter | | 4.1 | 2.4 | | 17 | 72 |
| abyss, `-b 24G` | **204** | | | | | not done in 474, at 122 of 412 G |
| bwa | 23 | | | 108, with no cap | 4.7 times one node | |

| idba's phase, on ten nodes | Seconds | MIPS | Nodes that ran | vCPUs running, waiting for memory, waiting for a core, idle (%) | On one node, seconds |
|---|---|---|---|---|---|
| Counting | 122 | 1,950 | 1 | 21, 4, 45, 30 | 25 |
| Refreshing, and the second pass | 195 | 490 | 1 | 21, 25, 50, 3 | about 18 |
| Walking the graph | 73 | 380 | 1 | 18, 63, 13, 5 | about 7 |
| Aligning, and the rest | 196 | 415 | 1 | 15, 2, 51, 31 | about 22 |

The nodes used 19 of their 30 cores on average, 7 of them in the host's kernel, to run 755 MIPS. abyss loaded its filter for 390 s of its 568, spread and on owned lines,
at 250 MIPS, with its vCPUs waiting 80% of the time.

Linux with 384 vCPUs and 1,536 GiB booted on ten nodes of that machine in 87 s, and filled 40 GiB in 153 s. On 256 nodes the toy failed over once, and then kept freezing.
The slowest 1% of shootdowns among 384 spread vCPUs took 253 µs by SBI and 4 ms by interrupt, and 749 µs and 77 ms behind page traffic.

### A large table is slow even on one node

abyss with `-b 24G` takes 6.5 times as long as with 192M on one node, with no miss at all: 2,000 MIPS for 13,300. With `-b 8G` and two vCPUs, `perf` puts 28% of the time in
translated code and 68% in spanvm's own, led by the lookup of pages. The guest had huge pages throughout. So nearly every access to the table misses the software TLB, whose entries cover 4 KiB.

### What follows

The machines waited, so the way that they coordinate must change. Gathering keeps a small guest respectable, and makes the full size impossible.

1. Threads that share a table must run on every node, at a cost for each line that does not grow with the number of vCPUs.
2. Memory must be first touched, filled and initialised by the extent, where it lives, with no round trip for each page.
3. Translation must reach a terabyte.

## At 0b525366, with `SPANVM_LINES=chunks`

One machine of 32 AMD EPYC cores that ran nothing else; ten protected nodes of three cores; tight. The full size was not run again, since chunks are not yet the default.

```
spanvm-bench assemble --genome coli --seed 11 --runs 1 --job idba --guest-mib 768 --figure tight --only spanvm --table short
```

| Seconds | QEMU | 560f235c, default settings | With chunks | The busiest node's share, before and with chunks |
|---|---|---|---|---|
| idba, once each | 161 | stopped at 720, with 398 of about 431 G done | **851,** with 99.13% of the genome's 31-mers and no others | 0.52, 0.17 |
| abyss, once each | 120 | stopped at 155, with 10 of about 410 G done | stopped at 371, with 146 G done; unchecked | 0.97, 0.13, of what was done |
| The counter, in turn | 5.2 | 97.5, 114.8, 75.8 | 70.9, 67.5, 58.4, each with the right digest | 0.13 to 0.65, 0.11 |

**Every node now works, and idba is no faster for it:** 5.3 times QEMU's time, and 6.6 times the floor of 128 s that was counted on the other host. The busiest node was 205 MiB beyond its cap.

With default settings on both, idba on *H. pylori* is as fast as before: 90.8, 88.9 and 90.6 s at 560f235c, and 85.0, 92.7 and 88.6 s, in turn. All contigs were checked against the genome, and not against QEMU's.

| idba's phase, named by its place in the job | From, s | G | MIPS | Half, 90% and all nodes done, s | Host cores: computing, and in the kernel | The vCPUs' time up to the 90%, in % | Why the last was last |
|---|---|---|---|---|---|---|---|
| Reading, and the first round of counting | 0 | 36 | 476 | 67, 76, 76 | 12, 7 | idle 62, running 14, batches 6, kernel's pages 6 | |
| Counting | 76 | 57 | 907 | 57, 62, 63 | 16, 9 | running 32, idle 31, batches 10, kernel's pages 10 | Kernel's pages |
| | 139 | 28 | 827 | 26, 32, 34 | 16, 8 | idle 34, running 30, batches 10, kernel's pages 9 | Kernel's pages |
| | 173 | 57 | 933 | 57, 59, 61 | 17, 9 | running 32, idle 22, kernel's pages 16, batches 12 | It was running |
| | 234 | 58 | 676 | 80, 85, 86 | 16, 9 | idle 35, running 24, kernel's pages 16, batches 9 | It was running |
| Reading back, and refreshing | 320 | 9 | 105 | 84, 86, 87 | 11, 7 | idle 68, running 11, batches 9, kernel's pages 4 | Three times the work |
| The second pass | 407 | 77 | 977 | 77, 78, 79 | 19, 10 | running 44, batches 26, idle 9, kernel's pages 8 | It was running |
| Walking | 486 | 17 | 187 | 86, 86, 91 | 17, 12 | single lines 46, owned lines 14, running 13, a core 11 | Four times the work |
| Bubbles | 577 | 12 | 260 | 46, 46, 48 | 9, 6 | spinning 38, idle 25, a core 12, owned lines 11 | It had nearly all of the work |
| The index | 625 | 14 | 268 | 37, 49, 53 | 9, 6 | idle 75, spinning 11, kernel's pages 4 | The same |
| Aligning | 677 | 60 | 649 | 92, 92, 92 | 19, 9 | running 44, batches 16, idle 14, single lines 9 | |
| The rest | 769 | 5 | 64 | 75, 78, 80 | 10, 6 | idle 58, whole pages 13, a core 10, owned lines 6 | Kernel's pages |

The host's kernel time is nearly all sending and receiving. The disk takes next to none. The tails between nodes are short, at most 5 s.

### What stands in the way

1. **Lone threads, chains and fights.** vCPUs were idle for 36% of the job, and five rows with 57 G, an eighth of the instructions, took 359 s. A lone rehash does 4 MIPS.
   Gathered, 560f235c ends its counting at 179 s, and chunks at 407. From there on 560f235c is the slower: 535 s for the next 160 G, against about 320.
2. **The cost of a line.** The second pass keeps 29 of 30 cores busy for 977 MIPS, a third of that in the host's TCP. One node's three cores do 1,500 on whole pages.
3. **The guest's kernel,** for the counter: 38 to 42% of its vCPUs' time. An earlier build, without `defrag=always` in the guest, was at 6 of 8 G after 40 s, and these reached that after 48 to 65. The two were not timed in turn.

## At 9d9c6202, with chunks as the default

The same machine, shape and command, with no setting. Each assembler ran once, and its contigs were checked against the genome but not against QEMU's. QEMU's times are the ones above.
The full size was not run. [Ten real machines](ten-machines.md) were, and abyss crawls there.

| Seconds | QEMU | The floor | 560f235c | 0b525366, with chunks | Now | Over QEMU | Busiest node | Beyond the cap, MiB |
|---|---|---|---|---|---|---|---|---|
| idba | 161 | 128 | over 720 | 851 | **538,** with 99.13% of the genome's 31-mers and no others | 3.3 | 0.21 | 193 |
| abyss | 120 | 116 | 10 of 408 G in 155 | 146 of 408 G in 371 | **604,** with 99.94% and 31 others | 5.0 | 0.13 | 188 |

These ran in turn with 560f235c. **Two jobs with a hub have become slower,** and we have not found which change did it.

| Seconds | 560f235c | Now | Seen |
|---|---|---|---|
| The counter, tight | 74.9, 68.5, 73.9 | 25.1, 23.0, 21.6 | 4.4 times QEMU's time |
| idba on *H. pylori*, with a hub | 87.3, 85.7, 88.9 | **95.8, 95.7, 110.5** | The hub ran 80 to 86% of it, and used to run all. |
| minia on *E. coli*, with a hub | 126.2 | **157.2** | For 88 s its vCPUs waited 15 to 27% for owned lines. |
| bwa | 83.4 | 80.1 | |
| xz | 12.1 | 12.6 | |

| Phase | From, s | G | MIPS | Half, 90% and all nodes done, s | Host cores: computing, and in the kernel | The vCPUs' time up to the 90%, in % | Why the last was last |
|---|---|---|---|---|---|---|---|
| idba: reading, and the first round, mostly gathered | 0 | 33 | 1,340 | 8, 24, 24 | 8, 4 | idle 54, a core 28, running 8 | |
| Counting | 24 | 32 | 944 | 33, 33, 33 | 15, 8 | idle 39, running 28, batches 12, kernel's pages 6 | |
| | 58 | 57 | 1,117 | 48, 50, 51 | 16, 8 | running 32, idle 30, batches 14, votes 8 | It was running |
| | 109 | 57 | 1,143 | 47, 48, 50 | 16, 8 | idle 35, running 30, batches 15, votes 6 | Batches |
| | 158 | 57 | 1,096 | 50, 52, 52 | 16, 9 | idle 35, running 28, batches 17, votes 6 | |
| Reading back, and refreshing | 210 | 10 | 308 | 30, 31, 31 | 13, 7 | idle 54, running 19, batches 11 | |
| The second pass | 241 | 71 | 1,331 | 39, 42, 54 | 21, 7 | running 57, batches 18, idle 10 | It was running |
| Refreshing | 295 | 5 | 580 | 9, 9, 9 | 19, 8 | running 47, batches 22, idle 13 | |
| Walking, bubbles and the index | 304 | 43 | 346 | 123, 123, 123 | 13, 9 | single lines 24, idle 23, spinning 18, a core 10 | |
| | 427 | 0 | 42 | 5, 5, 5 | 13, 7 | idle 56, kernel's pages 37 | |
| Aligning | 433 | 60 | 846 | 68, 70, 71 | 18, 8 | running 42, idle 21, batches 15, single lines 10 | Kernel's pages |
| The rest | 503 | 4 | 130 | 1, 1, 33 | 17, 9 | running 30, a core 22, idle 13 | It had nearly all of the work |
| abyss: loading, as the sum of ten rows | 0 | 97 | 550 | | 9 to 17, 4 to 7 | idle 24 to 69 in most, running 8 to 20, kernel's pages 7 to 35, votes up to 16, owned lines up to 43 | |
| Extending, and most of checking | 176 | 243 | 659 | 369, 369, 369 | 21, 8 | running 45, batches 21, a core 7, single lines 6 | |
| The end of checking | 545 | 68 | 1,164 | 50, 56, 59 | 13, 7 | idle 66, running 16, batches 5 | It spun |

### What stands in the way

1. **abyss's 369 s of extending** keep 29 cores busy for 659 MIPS. Each instruction is run again by a pass, and the whole job fetched 961 million lines. So its filter was not copied for most of that time, though
   copies gave 1,350 MIPS on ten cores in a suspended guest. We do not yet know why.
2. **abyss's loading** takes 176 s. Its first 49 are mostly waits for the kernel, its filter has one home, and the trials still gather it on owned lines.
3. **idba's vCPUs are idle for a third of the job.** Between rounds of counting one thread writes the table out, and the walk, the bubbles and the index take 128 s for a tenth of the instructions.
4. **The counter** runs for a third of its vCPUs' time. They wait 27% for the guest's kernel, and 21% for batches and votes.

## At dfcddb36, with heaps, turns and bounces

The same shape and command, once each. **The host withheld 7% of the machine's time during these two jobs,** and under 1% during the others below. We do not know how much of their loss against the earlier runs is that, and how much the later changes.

| Seconds | QEMU | The floor | 9d9c6202 | Earlier the same day, on part of the changes | dfcddb36 | Busiest node | Beyond the cap, MiB |
|---|---|---|---|---|---|---|---|
| abyss | 120 | 116 | 604 | [341](heaps-and-turns.md) | **429,** with 99.94% of the genome's 31-mers and 31 others | 0.12 | 181 |
| idba | 161 | 128 | 538 | [506](lone-tables.md) | **Stopped at 680,** with 424 of about 430 G done | 0.20 | |

| Phase | From, s | G | MIPS | Half, 90% and all nodes done, s | Host cores: computing, and in the kernel | The vCPUs' time up to the 90%, in % | Why the last was last |
|---|---|---|---|---|---|---|---|
| abyss: the start of loading | 5 | 17 | 432 | 40, 40, 40 | 13, 6 | votes 27, running 19, batches 16, kernel's pages 13 | |
| Loading | 45 | 78 | 494 | 155, 157, 157 | 15, 7 | idle 33, running 18, votes 18, kernel's pages 10 | |
| Its end, and copying the filter, as the sum of four rows | 203 | 25 | 570 | | 11 to 16, 6 to 8 | idle 20 to 73, running 12 to 27 | |
| Extending, as the sum of four rows | 247 | 132 | 1,220 | | 15 to 17, 8 | running 26 to 35, idle 12 to 25 | |
| The rest of that, and checking | 355 | 155 | 2,109 | 67, 73, 74 | 16, 7 | running 35, idle 14, a core 11, busy homes 10 | Kernel's pages |
| idba: reading and counting, mostly gathered | 0 | 92 | 1,158 | | 7, 4 | idle 29 to 59, a core 23 to 48 | |
| Counting, as the sum of three rows | 80 | 142 | 865 | | 11 to 15, 6 to 8 | running 21 to 30, idle 20 to 31, batches 8 to 21 | |
| Reading back, and refreshing | 244 | 10 | 248 | 36, 39, 39 | 12, 7 | idle 42, running 19, batches 15 | |
| The second pass | 283 | 72 | 605 | 111, 116, 119 | 13, 6 | running 32, batches 24, kernel's pages 10, votes 10 | It was running |
| Walking | 412 | 21 | 257 | 66, 66, 82 | 16, 12 | single lines 42, owned lines 14, a core 13 | Seven times the work |
| Bubbles and the index | 494 | 23 | 250 | | 9, 5 | spinning 11 to 52, idle 7 to 71 | |
| Aligning | 585 | 59 | 656 | 89, 90, 90 | 18, 8 | running 44, batches 22, single lines 9 | |

| Seconds | 9d9c6202 | Now | |
|---|---|---|---|
| The counter, tight, at 5ab5bcb7 | 25.1, 23.0, 21.6 | 20.4, 17.9, 20.5 | In turn with 51.6, 49.2 and 51.0 for the commit before, whose input [was not cached](data-in-and-out.md) |
| bwa | 80.1 | **168.3** | 10.3 times one machine. It took 90.3 at c99a6d54. |
| xz | 12.6 | 8.9 | 1.6 times one machine |
| The build | | 21.4 | 2.5 times one machine |

These ran in turn with 560f235c, at 07cf3845 and with a hub. Every answer was checked.

| Seconds | 560f235c | Now | |
|---|---|---|---|
| idba on *H. pylori* | 100.2, 89.6, 84.8 | 98.7, 82.9, 86.0 | As fast as before. Nodes were 119 to 130 MiB beyond their cap, and had been 163 to 188. |
| minia on *E. coli* | 138.7 | 145.7 | It spent 36 s on owned lines. It took 121.2 at 5ab5bcb7, with none. |
| The counter, and with a node killed and replaced | | 15.7, 19.2 | The digest was right, but one node spilled 4 MiB, which the benchmark refuses. |
| idba on *H. pylori*, without and with a redo log | | 81.7, 88.6 | `durable_cost` is 1.08, from one pair. |

### What stands in the way

1. **bwa has become twice as slow,** on a quiet host, and we have no timeline of that run. Three later rules keep vCPUs spread or start renting sooner: 68b22af8, 1dc29cfe and 9b522be9. None was timed on it with ten nodes.
2. **abyss's loading** is half of the job, at 500 MIPS. Its filter has one home, and a third of the vCPUs idle behind the reader.
3. **idba's second pass** ran at 605 MIPS here, and at 1,331 at 9d9c6202, with 19 busy cores for 28. That needs a run on a quiet host before anything else.
4. **idba's walk, bubbles and index** take 146 to 173 s for a tenth of its instructions.

## At 8485ec47 and c05fdb57, in turn with 560f235c

The same shape and command, on two machines of 32 AMD EPYC cores. The first two runs of idba and the first three of the counter are of 8485ec47, which lacks only the changes for large fills and some fixes. *Busy* means that the host withheld 4 to 11% of the time.

| Seconds | QEMU | The floor | 560f235c | Now | Over QEMU |
|---|---|---|---|---|---|
| idba | 131 | 128 | Stopped at 865, three times; one was busy | **528, 457, 468** | 3.6 |
| abyss | 175, busy | 116 | 4 of 402 G in 45 s, busy | **286,** busy, with QEMU's 31-mers. [Part of the changes](one-busy-home.md) took 239. | 1.6, or 2.4 over a quiet 120 |
| The counter | 4.0 | 2.4 | 55.9, over 120 (busy), 63.8 | **18.7, 16.6, 16.7,** 38.3 (busy) | 4.2 |

Every finished run was right. The two quiet runs of 560f235c had done about 450 G, spins included, and were near their end. idba's busiest node ran 0.25 and 0.38 of the first two, and was 156, 161 and 166 MiB beyond its cap.

| idba's phase, in the run of 468 s | From, s | G | MIPS | Half, 90% and all nodes done, s | Host cores: computing, and in the kernel | The vCPUs' time up to the 90%, in % | Why the last was last |
|---|---|---|---|---|---|---|---|
| Reading and counting, mostly gathered, as the sum of three rows | 0 | 121 | 1,410 | | 7, 4 | a core 24 to 64, idle 8 to 62 | |
| Counting, reading back and refreshing, as the sum of four rows | 86 | 122 | 1,120 | | 15 to 17, 8 | running 31 to 39, idle 17 to 35, batches 11 to 18 | Votes |
| The second pass | 195 | 72 | 1,810 | 30, 36, 40 | 19, 8 | running 49, idle 19, batches 18 | It was running |
| Refreshing and walking | 234 | 28 | 313 | 89, 89, 89 | 13, 9 | single lines 29, a core 15, running 14, owned lines 13 | |
| Bubbles and the index | 323 | 20 | 354 | 56, 56, 56 | 9, 6 | idle 49, spinning 23, a core 9 | |
| Aligning | 379 | 60 | 927 | 64, 65, 65 | 18, 8 | running 41, idle 23, batches 15, single lines 9 | |
| The rest | 444 | 4 | 188 | 20, 22, 23 | 9, 6 | idle 77, running 6 | Kernel's pages |

Over abyss's whole run the vCPUs ran for 25%, waited 18% for votes, 14% for batches, 9% for busy homes and 8% for the kernel's pages, and idled for 16%.

### What stands in the way

1. **idba's walk, bubbles, index and end** take 168 s for an eighth of its instructions. Each miss of the walk depends on the last, the bubbles fight for locks, and the index has one thread. Those alone take longer than QEMU's whole run.
2. **The machines wait.** In a profile, [idle polling](trials-in-one-run.md) was the largest use of the busy cores, and six settings each gained under 4%. So round trips must be overlapped, and not made cheaper.
3. **idba counts gathered for its first 80 to 130 s,** since its table nearly fits one node then. That is as fast as spread, but it breaks the bar for the busiest node.
4. **abyss's filter has [one home](one-busy-home.md),** and the counter runs 2.3 instructions ahead for each real one, and does nothing during its votes.
