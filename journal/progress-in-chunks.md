# Progress in chunks

**The problem.** With `--faults late --work threads --cores unequal --frames few --lines eager-chunks`, about one seed in 100 of the simulator had not ended 240 s after its last fault.
[One trace](links.md) had shown each access waiting for ten failed chunks, on a node that could not keep a chunk's code and page tables.

**The cause was not chunks.** Seed 268 ran 166 chunks and undid 160, but missed 99,000 pages. Its ten vCPUs were gathered behind a slow link, where no line is fetched, on a node whose
own pages filled its pool. Such a node kept one copy in each of its four shards. So nearly every instruction fetched its code and its page tables again, at 8 ms a round trip.

The measure below is how long the slowest seeds took after their last fault. A count of failures alone would have needed thousands of seeds.

| Change | Seeds | Out of time | The slowest others, s |
|---|---|---|---|
| None | 200 to 399 | 1 | 204, 120, 78 |
| Spells on pages that double | the same | 1 | 194, 125, 118 |
| Compression stays on while a slow link forbids lines | the same | 0 | 178, 130, 71 |
| That, and no more prefetches than a quarter of the frames | the same | 0 | 170, 60, 48 |
| Compression, and at least 16 copies | 200 to 499 | 0 | 25, 24, 20 |
| **At least 12 copies,** with spells | 1,000 to 1,499 | 0 | 42, 41, 40 |
| For comparison: `--lines never`, with none of those | 200 to 299 | 0 | 106, 80, 71 |

With 16 copies, `all_of_that_holds_where_evicted_pages_come_back_by_the_line` failed, and with 12 it passes. We take the cause to be too few lines for its bound on coverage.
A real node keeps thousands of copies, so that floor changes nothing there.

**The spells gain nothing that was measured.** They are kept for their bound. A thread waits for at most ten failed chunks before an access on whole pages, and
while none commits, for only two more in each spell of up to 256 accesses. It used to wait for ten before every access.

## What is left

- A node that rents does not compress, even while a slow link keeps it from fetching any line. The third row is one condition in `Policy::compresses`, and is not in the code.
- The counter has been seen at 3 MIPS on real nodes. That was not reproduced, so its cause is not known.
