# Which copy to evict

**Problem.** Twice, idba looks up 35 million k-mers in about 110 MiB, with a cache of 85. The buckets are used about six times as often as the nodes, so a policy should keep them. But a hit in a TLB leaves no trace.

Instructions for each miss in that phase, gathered on the hub; one run each:

| Policy | Instructions a miss | TLB fills a miss |
|---|---|---|
| A clock, which takes a page out of the TLBs to see whether it comes back | about 8,700 | 9 |
| In turn, but spare a page that was among the last quarter of a cache evicted | about 4,700 | 4.5 |
| **In turn, but spare a page by the square of how short its absences have been** | about 4,300 | 4 |

The first row counts only pages that were fetched. It was measured with a smaller count of useful instructions than the others, so its lead is uncertain, but it probably does miss least. It lost on time: 100 million useful
instructions a second against 165, on a loaded machine, though the second row also kept vCPUs on their cores. A fill touches half a dozen cache lines that another core has, at 300 to 470 ns each here.

**A wrong guess.** That the second row missed more because nearly every page came back soon enough to be spared, and that grading the absences would cure it. On idba it made no difference that we could see. The third row was kept
because it needs no horizon to be chosen. A policy with the first row's misses and the third's cost would be worth up to a third of idba's time.

Also kept: eight evictions at a time, so that they share those cache lines; a page that has been written is mapped for writing at once; and one that was fetched for writing and never written goes back without its bytes.
