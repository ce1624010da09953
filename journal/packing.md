# Packed copies

**Problem.** idba's table is some 110 MiB and the hub has 85. Two thirds of its time went to 9 million misses, each costing the hub 25 to 65 µs of CPU time.
No function had more than 4% of that. The plan was to give each worker its own shards and lanes, which could at best have doubled the rate of misses.

**Instead: do not miss.** We dumped a sample of the pages that the hub evicted, and tried compressors on them.

| Times smaller | Without zero bytes | **Without zero pairs** | Without zero words of 4, 8 | LZ4 |
|---|---|---|---|---|
| idba, the slow phase | 2.23 | **2.31** | 1.83, 1.63 | 2.21 |
| abyss, from its start to its end | 3.3 to 1.4 | **4.0 to 1.4** | 3.6 to 1.2, 3.8 to 1.1 | 6.3 to 2.3 |

Leaving out pairs of zeros is one instruction for a cache line with AVX-512, and one shuffle for 16 bytes without. LZ4 does better on abyss, but we did not time it: at its published speeds, a page
would take longer than all the rest of a loan. The same form now crosses the lanes.

[hub.md](hub.md) had turned compression down, because every use of a compressed page would cost an eviction and a refill of three TLBs. **Loans** avoid that: the worker that
unpacks a page packs it again at the end of its slice, when the bytes are in its own cache, and in no other TLB.

## The policy took five tries

Rates are from the hub's log, in idba's slow phase, with the hub on 3 cores of a loaded machine of 32. They are single runs; we switched settings within a run where we could.

| Policy | Thousands a second: misses | unpacked | of which promoted | Million instructions a second |
|---|---|---|---|---|
| No attic | 40 to 58 | | | 200 to 290 |
| 1. Promote one loan in 16 | 6 | 250 | 16 | 300 to 400 |
| 2. Promote a page that was idle only briefly | 30 | 90 | 33 | 200 to 290 |
| 3. The same, **trimming the shards in turn** | 3 | 105 | 60 | 490 to 560 |
| 4. By a running mean of its idle times | 3 | 140 | 33 | 560 to 600 |
| 5. Which starts from a guess of "seldom" | 2 | 200 | 26 | 520 to 750 |

- **The first lost badly on abyss,** 133 s against 78. A page that was used a hundred times a second paid for 16 loans every time its turn came.
- **The second did nothing, whatever its constants.** That found an older fault. A shard evicted only when it grew, so nothing kept the 64 alike. We infer that some thrashed at their floor while others held dead
  pages, since trimming them in turn took the misses away.
- In the third, too many were promoted. We blamed evictions that overshoot, bounded those, and saw no change. Our next guess was that a slice often ends amid a burst of uses of one page, which then looks busy. The fourth and fifth ask for more evidence.
- Guessing a page's size from a sample, before it left the TLBs, cost about as much as packing it. Now every copy is packed, and one that has not shrunk goes straight on.

| Whole genome, 10 protected nodes on one machine of 8 cores | Before | With the fourth policy |
|---|---|---|
| idba: seconds, million misses | 139, 9.05 | 92, 0.51 |
| abyss | 78, 0.86 | 76 to 82, 0.45 to 0.51 (79 and 101 s with packing off) |
| minia | 65, 0.98 | 60, 0.52 |
| The k-mer counter, whose table shrinks little | 127 to 286 | 152 |

Single runs, on machines whose runs differ by a tenth. So only idba's gain in time is established.

**What it does not do.** It helps a working set of one to about two times the cache. Beyond that, misses are as many as before. A packed page costs some 5 µs to borrow, nearly all in misses of the host's caches, and
idba's slow phase still runs at a third of one node's speed.

## Loads in place

Aligning *E. coli*, idba borrowed 600,000 packed pages a second, for about three loads each, and translated code had 18% of the hub's time. A load now counts the mask's bits and reads its pairs where they lie,
under the shard's lock. A store, or a seventeenth load in a burst, still borrows the page.

| idba, side by side on 12 cores each, with two new seeds | Without | With |
|---|---|---|
| Aligning, MIPS | 484, 397 | 576, 702 |
| The job, seconds | 616, 638 | 593, 566 |

The first try was slower. Only packing a page again had marked it as used, so pages that were just read looked idle, went home, and the hub turned to lines.
What is left is about a dozen host misses in a row, in the TLB, the lock and two maps. Fetching the likely bytes beside the mask has no figure of its own.

The simulator's runs with few frames now borrow 653 pages in 60 seeds, where their test asks for 1,000. That one count is taken over 140 seeds, as a separate review proposed.

## Not built

- *Stores on a packed page, in place.*
- *Visiting a cold page, with the vCPUs spread.* In one short trial with the counter on 4 nodes, scouts fetched nearly every page before a vCPU missed it, so there were few visits and no gain.

## Beside it

- The window of a [run](run-ahead.md) went from 32 pages to 128. abyss then reached full speed after 5 s and not 7; 512 was no better.
- Each trial of spreading cost idba about a second, five times in a run. Once gathering has won twice, its stays are now up to four times as long, and a minute at most.
- Terms four times as long for favourites gave 69 and 72 s on abyss against 79 and 67. Not kept.

**The simulator had never evicted a copy.** Since the cache took "whatever is free", its ample pools had never run short, and no count said so. `--frames few` now does that, and its test demands evictions, loans and promotions.
