# Ordinary programs on pooled cores

**The problem.** `bwa mem` took 80 s on ten nodes and about 23 on one machine, and was gathered for most of that. xz took 12.6 s, and the build had not been timed since chunks became the default.

*Small* is five protected nodes of two cores with ten vCPUs, beside other work on an Intel Xeon, against one node with the same ten cores. bwa has three batches there, xz packs 66 MB, and `make` builds 24 or 48 files.
Every figure is one run, and that machine's speed drifted by a fifth. The whole jobs are [at the end](#whole-jobs).

## What the timelines showed

1. **Chunks had made ordinary programs slower.** A fight for four pages, or a thread that had changed its node, made a node rent. All nodes then joined, every new page was far, and that kept them busy with lines for good.
   The build of 48 files fell to 800 MIPS and was not done after 30 s, where one machine does 7,500. Rivals' recalls also counted as a cache that thrashes, even the kernel's.
2. **bwa's threads call `mprotect` for every 4 KiB that their heaps grow.** Each call cost about 30 misses, mostly for the address space's lock and for those who spun on it.
3. **One falsely shared page,** with each thread's index, is written for every read. Its other shared pages are written once by each thread, in turn.
4. **A phase of 4% frees other threads' memory,** and so does the thread that prints. Those conflicts are real, and one node is eight times as fast at them.

## What each change gained

| Change | Without | With |
|---|---|---|
| A page that bounces turns far by itself. All do only for a table: dense misses of many pages, while rivals take as many. Sparse use ends that. | xz 13.8 s; the build as above | xz about 9 s, and 7.6 with no lines at all, against 6.8. The build of 24 files 18.5 s, against about 8.5. bwa gained nothing by itself. |
| glibc's `top_pad`, set by `init` | bwa aligns at 1,500 to 2,400 MIPS, spread | 7,000, against 15,000 |
| Chunks that keep losing gather the vCPUs, and end a trial of spreading after one window. | bwa's freeing stays spread at 380 MIPS, with gathering off | 2,200 to 2,800. The job took 39 s, against 14.7. |
| Busy CPUs balance seldom, a fault in a file maps 2 MiB, sleeping locks do not spin, address spaces have a page each, and slabs have lists for each CPU. These were timed only together, with a `busy_factor` of 256 where `init` has 128. | The k-mer counter waits 12% for the kernel, at 205 to 217 MIPS | 5%, at 204 to 245 |
| Streams in such chunks go through contested pages, six ahead. | bwa: 11,000 misses a second, and 19% of its time | 4,000 to 7,000, and 9 to 12%. Its speed changed by less than the noise, since no core was spare. |

Two more came from the first whole job, in which bwa took 90 s. They were not timed apart.

- **The node that had been gathered on missed only the bouncing page,** since it had all others. So it took that page for a hot one, and kept it from every chunk, and each trial of spreading failed.
  A page now stays marked through a gathering, and one that is all that a thread misses bounces too, if the thread works between its misses.
- **Failed trials made the stay 6 s and then 24,** which is longer than a batch. Where moves are cheap, the stay is now a third of the fight so far.

With locks that were far by themselves, idba's table took 5 s to be seen when it was too small to be vast, because first touches are no fight. Any miss of a vCPU that runs such chunks now counts as one.
The build then began to rent in one run, and stayed at 250 MIPS, since a compiler in chunks fetches a line for every 1,500 instructions. So a fight counts only while some program runs on several vCPUs at once, and separate processes end renting if their pages fit.
Nor is a process that has changed its vCPU grouped any more.

With all of that, the small bwa took 30.6 s and the small build 15.7 s, where they had taken 39 and 18.5 to 21. The machine was quieter then. With the shorter stays but before the last rule, on a busier one, the build had taken over 28 s.

## Spread or lent

| bwa, aligning, without `top_pad` | MIPS |
|---|---|
| A spread kernel | 1,500 to 2,400 |
| `SPANVM_LENDING=always` | 900 to 1,500. Its harts were seldom out, and 60% of their time went on waiting for the lender's cores. |

So the kernel stays spread, and steering still moves all vCPUs, by trial. Lending a hart to the winner of its chunks was not built: in bwa's bad phases every thread fights with several others.

## What failed

- **Streams through contested pages with the usual window of 128** tripled the prefetches, and saved a fifth of the misses. The threads took the pages from each other.
- **Anonymous pages of 64 KiB** left the build at 21.1 s, against 21.0 and 18.5.
- **Asking for a fight to cover eight regions** did not keep the build from renting, and nor did leaving out pages that are missed in order. A process that comes back to a node misses pages that a rival has, all over.
- **Ending sparse renting node by node.** One node that starts a compiler is always dense, and makes the others join again.

## What is left

- **The build** waits for the kernel whenever many compilers start: for the dentries of `/usr/include`, their counts, and the records of the compiler's pages. That is 40% of the time in such a second. Gathered, its vCPUs spin on locks whose holders wait for a core.
- **bwa's last fifth of each batch** is slower, since threads that steal work all add to one index. Its freeing runs on one node's cores.
- **Lone programs** are gathered, and take 15 to 50% longer than on one unprotected node with as many cores: `sort` 2.7 s for 2.0, a pipeline 3.3 for 2.6, 400 `exec`s 1.85 for 1.6, `awk` 1.7 for 1.5, and copying a tree 1.2 for 0.8. We did not separate protection's part.
- **A mapped input that is not in the guest's page cache** undoes the counter's gain. It then waits 22 to 28% for the kernel, at 165 to 240 MIPS, whether a fault maps 64 KiB or 2 MiB. After a `cat` of the file it waits 6 to 8%, at 246 to 278.
- **A tick** still costs each node a miss of the clock's page, and reading the clock still ends a chunk.
- `top_pad` lets each of glibc's arenas keep up to three times the pad of freed memory. So it is an eighth of a CPU's share at most, and guests with under 128 MiB a CPU go without.

## Whole jobs

`spanvm-bench pooled --runs 1`, on 32 AMD EPYC cores that ran nothing else, with every answer checked. Seconds.

| | One machine | Ten nodes, before | With the first four changes | Over one machine | Bar |
|---|---|---|---|---|---|
| bwa | 19.3 | 80 | 90.3 | 4.7 | 2 |
| xz | 6.6 | 12.6 | 11.0 | 1.7 | 1.3 |
| The build | 9.0 | not timed | 38.8 | 4.3 | 2.5 |

In that build bwa aligned at 10,000 MIPS while it was spread, and at 5,500 gathered. The compilers ran at 9,000 to 14,500 spread, and at 1,500 gathered.

## Why bwa then took 168 s

A trace of every tally, on ten nodes of three cores, showed it. One run took 55 s. The next did 304 G of 423 in 41 s, and then stayed at 700 to 1,400 MIPS until it was stopped at 75 s.

Its heaps had been called [dear to one node](heaps-and-turns.md), since the nodes rented for 1.5 s on end. But they fetched only a line for every 100,000 instructions, and 13 vCPUs of 20 waited for pages that rivals had taken.
A dear table is never gathered for a trial. So the thread that prints, and frees what all others have allocated, undid their chunks for as long as it had work, and that kept the nodes renting. Gathered, that phase does 5,500 MIPS.

A table now becomes dear by the line only if one is fetched for every 4,000 instructions. abyss's loading fetches one for about every 800.

The same trace shows what is left. Alignment does 15,000 to 20,000 MIPS while it is spread. But for the first 3 to 4 s of most batches the printing thread is still freeing the last, every trial of spreading does under 450 MIPS, and so the vCPUs stay gathered.
That thread has a twenty-first of three cores there. Running it first would end the fight sooner, but nothing tells which vCPU undid the others' chunks.
