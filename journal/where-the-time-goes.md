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
