# What a blank page costs

**The problem.** A guest's first touch of a page took 6 to 12 µs on one node, where the host's own takes 1 to 4. The TLB found no frame, the slice ended, and the vCPU was parked, granted the page by its own node, and woken.

All figures are from a shared machine, and from builds without inlining across crates. The host's share drifts by a factor of three.

**What was kept.** A node already gave itself back, in passing, a page that a cut had made read-only. It now does so for any page of its own that nobody else holds, to read or to write.
That covers blank memory, and all of a node's own pages after a new view. A slice ends after 64 such grants, or else clearing memory would keep a worker from the network for milliseconds.

| One vCPU touches 1 GiB of huge pages, in alternate runs | µs a page | Median |
|---|---|---|
| Before | 5.9, 6.9, 8.5, 6.9, 7.2, 8.4 | 7.0 |
| After | 5.4, 5.9, 6.0, 2.8, 4.6, 6.3 | 5.7 |

Under `perf`, the samples outside the host's clearing of fresh pages fell by a fifth. That clearing is now 39% of all, and no other function has 2%. **So the aim of 3 µs is missed.**

**Grants by the extent were not built.** Neighbouring pages are in different shards, so an extent would still take each page's lock, directory entry and undo. On one node it would save only the TLB's call.
Between nodes, stride prefetch already asks for up to 128 pages in a batch, and a blank page travels as no bytes.

**What bounds a protected fill** is not the miss. Four nodes of one core, spread, filled 2 GiB in 6.5 to 8.8 s, before and after. Their vCPUs waited for pages longer than they ran, and a trace showed epochs
that were held to 2,600 to 30,000 pages by the time that their commits took. With small pages the same fill took 52 s spread, and 8.4 s when gathering was allowed.
A gathered fill writes each page back 1.8 times, probably once cleared and once filled.

**Tried, and left out.**

| | Result |
|---|---|
| Dividing a node's 2,560 prefetched pages among only those vCPUs that stream. With 128 gathered, each has a window of 20. The commit is "Share the prefetch window among only the vCPUs that stream". | 1 GiB took 8.7 and 9.6 s, against 8.7 and 8.3. |
| Thin link-time optimization | 3.2, 4.5 and 4.9 µs, against 2.8, 4.6 and 6.3. |
| `defrag=always` in the guest | idba on 200 kb took 6.0 and 7.4 s, against 6.2 and 6.5; minia 14.0 and 10.6, against 13.1 and 10.8. No huge page was ever refused in 768 MiB, so it had nothing to do. A fuller guest might gain. |
| `glibc.malloc.hugetlb=1` | 6.0 and 6.0 s; 12.2 and 12.0. Faults and huge pages were as many as without it. |
