# What a blank page costs

**The problem.** A guest's first touch of a page took 6 to 12 µs on one node, where the host's own takes 1 to 4. The TLB found no frame, the slice ended, and the vCPU was parked, granted the page by its own node, and woken.

All figures are from a shared machine, and from builds without inlining across crates. The host's share drifts by a factor of three.

**What was kept.** A node already gave itself back, in passing, a page that a cut had made read-only. It now does so for any page of its own that nobody else holds, to read or to write.
That covers blank memory, and all of a node's own pages after a new view. A slice ends after 64 such grants, or else clearing memory would keep a worker from the network for milliseconds.

| One vCPU touches 1 GiB of huge pages, in alternate runs | µs a page | Median |
|---|---|---|
| Before | 5.9, 6.9, 8.5, 6.9, 7.2, 8.4 | 7.0 |
| After | 5.4, 5.9, 6.0, 2.8, 4.6, 6.3 | 5.7 |

Under `perf`, the samples outside the host's clearing of fresh pages fell by a fifth. That clearing is now 39% of all, and no other function has 2%.

**What bounds a protected fill** is not the miss. Four nodes of one core, spread, filled 2 GiB in 6.5 to 8.8 s, before and after. Their vCPUs waited for pages longer than they ran, and a trace showed epochs
that were held to 2,600 to 30,000 pages by the time that their commits took. With small pages the same fill took 52 s spread, and 8.4 s when gathering was allowed.
A gathered fill writes each page back 1.8 times, probably once cleared and once filled.

## Leases on blank extents

A kernel clears a huge page before its program sees it. That took 512 grants, frames and pages of undo, and left every page in the cache of the node that had cleared it, though nothing had changed.

| Option | |
|---|---|
| Granting an extent's pages together | Neighbouring pages are in different shards, so each would still take its lock, directory entry, frame and undo. Prefetch already batches the messages. |
| Posting the clear to the home | Unsound, since the vCPU goes on before the home has checked anything. |
| A block of 4 KiB for `cbo.zero` | One instruction would clear a page, so even a used page would need no fetch. But compilers may assume 64 bytes, and a suspended guest has been told so. |
| **A lease,** under which nobody writes the extent and stores of zeros are skipped | Kept. It costs three messages and one scan for an extent, and one call out of translated code for a page. |

Microseconds for each page, as the median (worst) of three alternate runs, unless marked. Three protected nodes have one core and one thread each. The cap is a node's share, with parity, plus 32 MiB.

| | `SPANVM_WITHOUT=leases` | With leases |
|---|---|---|
| Only clearing, capped, spread (one run) | 5.8 | 1.5 |
| The same, free to gather (one run) | 12.8 | 0.7 |
| One vCPU on one node touches every page | 2.6 (2.8) | 1.9 (2.2) |
| A fill on one unprotected node of three cores | | 2.0 (2.0) |
| A fill, spread | 7.2 (12.5) | 6.7 (6.9) |
| The same, capped | 6.3 (7.5) | 6.2 (8.9) |
| A fill, free to gather | 7.7 (13.7) | 8.8 (9.6) |
| The same, capped | 8.8 (9.4) | 9.1 (10.0) |
| Four random additions for each page, free to gather | 23 (25) | 28 (35) |

So clearing is nearly free, **a fill gains nothing that shows,** and it takes 3.1 to 4.6 times as long as on one machine, where the bar is 3. The last row is the cost: clearing used to fetch the pages in order, and now each is missed.

**A wrong guess.** The earlier 5.7 µs was mostly the host's. Its own first touch took 6.0 µs a page, and 0.4 when repeated at once; it is a virtual machine. The runs of three each followed such a touch of 3 GiB.

**The roofline of a fill.** One machine spends 6 core-µs on a page, and parity adds about 2.3 and a second frame, so the least ratio is about 1.5. Spread vCPUs ran for 16% of the time. They waited for a core for 38%, and for
pages for 44%, nearly all of them the kernel's: about 14 misses for each huge page, at 375 µs each on nodes whose one core is staging.

**Not built.** Memory that has been used is cleared as before, at 6 to 10 µs a page. To skip that fetch, a node would have to know that all 64 blocks will be cleared before anything reads one.

## Tried, and left out

| | Result |
|---|---|
| Dividing a node's 2,560 prefetched pages among only those vCPUs that stream. With 128 gathered, each has a window of 20. The commit is "Share the prefetch window among only the vCPUs that stream". | 1 GiB took 8.7 and 9.6 s, against 8.7 and 8.3. |
| Thin link-time optimization | 3.2, 4.5 and 4.9 µs, against 2.8, 4.6 and 6.3. |
| `defrag=always` in the guest | idba on 200 kb took 6.0 and 7.4 s, against 6.2 and 6.5; minia 14.0 and 10.6, against 13.1 and 10.8. No huge page was ever refused in 768 MiB, so it had nothing to do. A fuller guest might gain. |
| `glibc.malloc.hugetlb=1` | 6.0 and 6.0 s; 12.2 and 12.0. Faults and huge pages were as many as without it. |
