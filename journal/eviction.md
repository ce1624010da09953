# Which copy to evict

**Problem.** Twice, idba looks up 35 million k-mers in about 110 MiB, with a cache of 85. The buckets are used about six times as often as the nodes, so a policy should keep them. But a hit in a TLB leaves no trace.

| Policy | Instructions a miss, in that phase |
|---|---|
| A clock, which takes a page out of the TLBs to see whether it comes back (`22aa4c9`) | about 4,000 |
| In turn, but spare a page that was among the last quarter of a cache evicted (`b21a564`) | about 4,700, on earlier code |
| **In turn, but spare a page by the square of how short its absences have been** | about 4,000 |

The first and third rows were run side by side, once, on the same code. The clock needed about 15% more TLB fills for the same misses, and a fill touches half a dozen cache lines that another core
has, at 300 to 470 ns each here. So the choice matters little: the nodes are used at random, and no policy can keep more of them than fit.

**A wrong guess.** An early run of the clock seemed to get 8,700 instructions a miss, and we built the third policy to win that back. Spinning had been counted differently then.

Also kept: eight evictions at a time, so that they share those cache lines; a page that has been written is mapped for writing at once; and one that was fetched for writing and never written goes back without its bytes.
