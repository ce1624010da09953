# A lone thread's buffers and tables

**The problem.** idba's vCPUs idle for a third of the job. The table of [where the time goes](where-the-time-goes.md) was too coarse to say for what.

**How it was measured.** A temporary probe summed, for each instruction at which a slice ended, the slice's time and the wait after it. One whole job ran with it, tight on ten nodes of three cores,
and was stopped at 560 s, while aligning. Changes were then timed from suspended guests on **ten nodes of one core,** spread, with 50 µs added, on a busy machine. Those are single runs, with temporary switches in one build.

A guest that is to be timed so must *boot* with the tight budget, and get more only when it is resumed. One that has booted with ample memory has another layout, and spills under the tight budget.

## Where the job's time went

This run already had the first change below.

| Seconds | Phase | What it waited for |
|---|---|---|
| 15 | One rehash, in the first round | 4 to 5 MIPS. Its items' pages were near, so each chunk ended at 64 pages of undo, and no scan lasted. |
| 8 × 3 | Writing a table out | A vote for each `write`, windows, and the kernel's pages |
| 8 × 3 | The tail of each round | Threads have equal shares, and unequal speeds. |
| about 8 | One round ran gathered | A fight for a lock at its start |
| 55 | The walk | 1.3 dependent misses a vertex. Each is 93 µs of waiting, 18 of running and 17 of waiting for its worker. The array of buckets is copied already. |
| 17 | The walk's tail | Short contigs fight for one list, so the vCPUs are gathered, and own their lines. |
| 43 | Bubbles and merging | Gathered. Contigs are copied under one lock, at 15,000 to 20,000 misses a second, one after another. The spinning and the waits for a core are this and the last row. |
| 43 | The index | One thread takes a page fault for each 64 items, and a vote for each fault. Meanwhile ten `kswapd`s fight for one lock. |

## What was changed, and what each gained

| Change | Measure | Without | With |
|---|---|---|---|
| A page comes whole and stays, if the vCPU's kernel misses it after its chunks have used eight of its lines. A [loop of calls](loops-of-calls.md) needs short laps, and these have 52,000 instructions. The buffer also lies among the table's items. | The write-out, MIPS | 46 | 64 |
| A full undo marks the pages in which at most two lines have changed, within 2,048 instructions a page. It used to mark all, within 128, and the rehash has 160. A table then stays one while chunks write single lines of it. | The rehash, seconds | 20 | 6 |
| A node rents once rivals take half as many pages as it misses, in 24 regions or more. It used to wait until half of its misses were of pages that it had lost. | Seconds at 55 MIPS, before counting does 550 | 12 | under 1 |

`lone_vs_one_node` gained nothing: 87 s over 5.1 before, and 88 over 5.7 after, where the bar is 4. That is one run each of `--length 100000 --pin-cores 1`, on nodes of 34 MiB, and not the figure's own size.

## The whole job

One run at 5812d1b2, tight on ten nodes of three cores, on a quiet machine: **506 s,** with 99.13% of the genome's 31-mers and no others. It was 538 s on another day, and the bar is 483.
That commit has other changes too, of the guest's kernel and of steering, and the two were not timed in turn.

| Seconds | Up to the end of counting | Reading back, and refreshing | The second pass, and refreshing | The walk, bubbles and the index | Aligning | The rest |
|---|---|---|---|---|---|---|
| At 9d9c6202 | 210 | 31 | 63 | 128 | 71 | 33 |
| At 5812d1b2 | 202 | 23 | 57 | **146** | 66 | 11 |

The walk took 40 s on chunks, and then 27 mostly gathered on owned lines, at 188 MIPS against 282. Gathering its tail is the likeliest thing to undo next. The fullest node was 173 MiB beyond its cap, and the others 99 to 130.

## What failed, and wrong guesses

- **Taking a buffer's edges too,** at one line beside a page that is the vCPU's own. The kernel still missed once a lap, and the write-out did 64 MIPS either way.
- **That the index would gain as the rehash did.** It went from about 66 MIPS to 73, which is noise. Its faults end each chunk before the undo is full.
- **Gathering the index, on owned lines:** 51 to 67 MIPS.
- **Keeping lock fights on chunks.** A lock then changes hands about 2,000 times a second, and nearly all instructions are spins.
- **Longer runahead for gathered pages,** of 30,000 fruitless instructions and with a wait valued at 150 µs. Merging took 13.8 s for 15.4, which is noise.
  It moves 30,000 pages a second through a cache of 44 MiB, and sends 35,000 home at cuts.

## Memory beyond the cap

Only a node that has had the vCPUs gathered is over the bar of 160 MiB. In the job with the probe it was 215 beyond its cap, and the others 107 to 159. A sampling `malloc` and `smaps` show no one cause:

| MiB | What |
|---|---|
| 18 to 30 in short runs, and 64 at most | The lanes' backlog at a cut, which sends the whole dirty cache at once |
| 18 | The tables of up to twelve TLBs |
| about 30 | Their windows and leaves |
| 13 | The second parity's logs |
| 13 | Translated code |
| 10 | The program |

**None of this was changed.** A smaller allowance for lanes would borrow from a full pool, and so spill. A cut cannot be paced, since any access makes its shard cross.
Dropping the written copies that do not fit the allowance would free as many frames as the lanes borrow, at the cost of a hub's hottest pages.

## What stands in the way

1. The walk's misses depend on each other, and [walkers](walkers.md) were not revived. The 35 µs that a miss spends outside its round trip are the next to go.
2. A lock's holder misses in series. Its waiters are idle, and could run ahead through the lock to fetch their own pages.
3. Every trap of a lone thread needs a vote, although nobody else runs.
