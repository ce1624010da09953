# abyss: dear tables, turns, and heaps at home

**The problem.** Tight on *E. coli*, abyss took 604 s where QEMU takes 120. It spent 369 s extending and checking at 659 MIPS, and we believed that its filter was not being copied.

**The result.** One whole run, on ten protected nodes of three AMD EPYC cores that ran nothing else, took **341 s.** Its contigs had 99.94% of the genome's 31-mers and 31 others, as before.
That build also had others' changes to the guest's kernel and to glibc's heaps. **The rules below were not timed apart in a whole job.** Their other figures are single runs on ten nodes of *one* core, beside other work.

| Phase | From, s | G | MIPS | Before | Half, 90% and all nodes done, s | Host cores: computing, and in the kernel | The vCPUs' time, in % |
|---|---|---|---|---|---|---|---|
| Loading, at first | 0 | 17 | 500 | | 30, 30, 30 | 16, 8 | votes 30, batches 17, running 17, kernel's pages 12 |
| The rest of loading | 34 | 79 | 498 | 176 s for both, and **now 194** | 159, 159, 159 | 15, 7 | idle 37, votes 17, running 16, batches 10 |
| Counting bits, and copying the filter | 194 | 11 | 614 | | 17, 17, 17 | 17, 8 | idle 33, running 25, whole pages 14 |
| Extending, as the sum of seven rows | 211 | 171 | 1,240 to 1,957 | 659 MIPS | within 1 s of each other | 18, 9 | running 27 to 36, idle 12 to 51, batches 5 to 13, votes up to 11 |
| Checking | 313 | 127 | 4,634 | 1,164 MIPS | 23, 25, 27 | 19, 7 | running 43, a busy home 22, idle 13 |

The job fetched 408 million lines, where it had fetched 961. The busiest node ran 11% of it, and the largest was 166 MiB beyond its cap.

## The wrong guess: the filter was copied

Temporary counts in the benchmark's shape showed 170 MiB of copies on a node within 15 to 30 s of the extension's start, with room to spare. Only the filter's own home failed the test of size, since that counted pages which need no frame.
The lines were **the threads' own heaps.** Each thread builds a hash set of tens of megabytes for a long contig. Scans and scattered stores mark that as a table, so its home's advice to take it whole was ignored 10,000 to 20,000 times a second.
The threads then made 100,000 small round trips a second, mostly to their own nodes. Gathered on *one* core, the same phase did 350 to 550 MIPS, and spread on ten it did 100 to 380.

To reach that phase in half a minute, we loaded the filter from the genome itself, and put the reads in that file's place before abyss opened it again.

## What was chosen

| Rule | Where | Seen without it | Seen with it |
|---|---|---|---|
| A thread that fetches four lines in five from its own node takes a region whole, for as long as no other vCPU uses that. | `policy/whereabouts.rs` | Extending: 690 MIPS in the best four seconds | 1,100, **but then 130 to 330.** Threads that have slept on a lock seem to wake on other nodes. |
| A home's advice stands even for a table, if the cache could hold three times what is rented. | `policy/grain.rs` | The fall in the row above | Only the whole run |
| A write cancels some hundreds of reads, and a copied region outlasts 256 recalls a second. Pages at home need no room. | `policy/regions.rs` | One write or recall started the count again. | Only the whole run. It was built on a guess about abyss's second filter, which we did not confirm. |
| A loop of system calls takes *turns* of 10 ms on whole pages, and keeps those that it writes from the votes of others. | `policy/calls.rs`, `engine/memory/turns.rs` | The end of checking: two thirds idle | 13% idle, and 22% waiting for a turn to end |
| A table that fits one node is *dear* there if cuts send home a page for every 2,000 instructions, or many threads use it by the line. The vCPUs then stay spread. | `policy/far_steering.rs` | Loading was gathered for 150 of 170 s, at 60 to 150 MIPS, with 175,000 pages written back a second | Spread from its fifth second, at 230 to 330 |

**Why turns.** In 200 s of loading, vCPUs in the reader's loop ran for 73 s, at 47 µs a lap with the counts' own cost, and waited 87 s for votes. Nearly all were for one page, the main thread's stack, which also has the filter's header.

| Not built | Why |
|---|---|
| Words that stay frozen at the home while a node writes the rest of their page | Every path that writes a page would have to honour them. |
| A last vote at the page's owner, with no hold | It adds a round trip to every other thread's vote. |

A turn changes no message. It is a pin with a deadline, so it needs no order. The simulator's threads with loops of traps take turns through every kind of fault, and its test asserts that they do.

## What failed

- **Calling a table dear only when the gathered node was busy with lines.** A table that is not vast makes no such call, and stayed gathered for 45 s.
- **Calling a whole region a thread's own for good.** In two runs a vCPU then stalled, and that gathered them all. We take it that the filter's home had claimed regions just before the other threads came. The claim now lapses while the home sees the region shared.

## What stands in the way

1. **Loading is 57% of the job, and has gained nothing.** It did 500 MIPS with no vCPU idle, and the same later with a third idle. One node serves every line, and also the reader's stack, so we think that it is the limit. We have no profile of that node.
   A turn's 10 ms include fetching its pages through that home.
2. **A stall of 200 ms counts as a slow link,** which makes a gathering last 8 s, then 16, then 32.
3. **Extending** waits for the guest's `mmap_lock` and for abyss's own locks.
