# Lone threads, and sweeps

**The problem.** By our projection, phases with one thread are 80% of idba's time at the user's size. More servers do nothing for them.

**How it was measured.** Four protected nodes ran 20 vCPUs on *E. coli*, from guests that were suspended before each phase. A temporary patch made one node a hub with two or three cores, and set its cache.
The three homes had one core each, or shared two. The rest of the machine was busy, and speeds drifted by half. Figures are single runs unless several are listed. **Nothing here was timed on ten nodes, or with a longer round trip.**

| idba's phase, gathered, before any change | 128 MiB of cache, as on the benchmark's hub | 24 MiB |
|---|---|---|
| Reading the input | 5 s | not run |
| Writing a table out, eight times | under 1 s each | 7 to 11 s each: a round trip for each line |
| Rehashing a million items | not seen | 7.5 s: 7 µs an item |
| Reading the k-mers back | 450 to 800 MIPS | 330 to 680 MIPS, since the file is in the order of the buckets |
| Counting with `--num_threads 1` | not run | 160 to 375 MIPS, mostly about 230 |
| Walking the graph, with 20 threads | 120 to 360 MIPS, for 29 billion instructions | not run |

So on the benchmark's hub the lone phases hardly matter. With a small cache, the two that visit every item of a table do. In its first 90 s on the hub, minia had no lone phase of more than a few seconds. abyss was not examined.

## The options

| | |
|---|---|
| Deeper passes of runahead | The iterator hashes each item to find the next bucket, so a guessed item leads nowhere. A rehash runs about 30 instructions an item, and its passes cost more than they save. |
| A home that follows pointers | Not built. The target has another home eight times in nine, and a home knows no page tables. |
| Scanning every page that is read in order, as chunks do | It assumes an item's size and its link, and never learns whether the items are used. |
| **A sweep** | Chosen. It starts only when misses are at the targets of successive pointers, and learns the size and the links from the lines that the vCPU uses. |

## What it gains

| With 24 MiB, turn about | `SPANVM_WITHOUT=sweep` | With sweeps |
|---|---|---|
| The rehash, with a little counting on either side, seconds | 9.4, 9.6, 10.0 | 3.0, 4.8 |
| From resuming to the end of a write-out, seconds. Over 1 s of that is a cold start. | 11.1, 8.7, 8.7 | 3.6, 3.4, 3.4 |
| Refreshing edges with 20 threads, MIPS, if all may sweep | 83, 110, 87 | 60, 61, 58 |

The last row is why a vCPU sweeps only while few others miss lines. We take the cause to be recalls: 20 sweeps hold about 4% of that table, so nearly every batch of lookups meets one.
That row is weak evidence, since each run came straight from its own write-out. With the limit, such runs still gave 136 and 73 without sweeps, and 83 and 63 with them.
From one snapshot in the midst of refreshing, the limit left no difference: 390, 500 and 400 million instructions in six seconds without sweeps, and 510, 490 and 430 with them.

## What failed, and wrong guesses

- **Starting only at misses of adjacent pointers.** In a rehash, passes hide most misses, so the sweep never began.
- **Remembering the last four pages that were read.** Items' pages pushed the array's out. Only a page that is entered at its start now counts.
- **Learning a link from the item before a miss.** A rehash has overwritten it by then. Links are now read as soon as their lines come, and every word is tried.
- **A size that only grows.** Chance matches took it from 40 bytes to 112, and the lines overflowed the cache.
- **Spending half of the credit on heads.** Chains of three starved. A unit test found that.
- **That 2,000 lines fit in 6,144 ways.** One in 250 lost its way in a full set before it was used, which was nearly half of the remaining misses. They are now fetched again.
- **Looking into a compressed copy while renting.** That evicted it before the vCPU got there. It now keeps its frame. This has no figure of its own.
- **Counting the recall of an unused line against asking to write.** Whole batches then came only for reading: 3,200 of 8,500 misses in one rehash.

## What is left

A rehash still takes about 3 µs an item, where two lines at the roofline would take 0.9. The vCPU waits for 40% of that, since a batch leaves only at a miss.

A lone thread that counts gained nothing. Of its time, waiting takes 42%, runahead 28%, the real run 17% and sending 6%. A pass of 512,000 instructions takes six or seven round trips, and leaves about four misses.
The chunks' tariff fetched a fifth more lines and spared no misses. Passes of two million instructions were slower, at 100 to 140 MIPS. Overlapping the rounds with the real run was not built; we estimate 1.1 to 1.7 times, by how far a pass can go on without starting again.

The graph walk misses once in 2,000 instructions, and each miss costs a gathered node about 25 µs of a core. No entry of its profile was above 6%. It needs the other nodes' cores.
