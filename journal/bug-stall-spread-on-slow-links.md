# A spread Linux stands still on slow, narrow links

**This bug is open.**

**How it showed.** With gathering switched off, on links of 3 ms and 65 MB/s, Linux stands still for up to 93 s, with or without a loss.

**Cause** and **what was tried** are those of [the same bug without a cap on the links](bug-spread-on-slow-links.md).

It still failed with timely ticks and hurried commits, in its one run. One of its stalls was 12.1 s.

With nodes that took turns by the clock, a trace of one run had vCPU 0 out of its program for 33 and 38 s at a stretch. The devices are on another node, so one interrupt is six device accesses and a dozen misses, or about 50 ms.
Every source was ready again when the node's turn came, and so the handlers took all of it. A turn now goes on until the vCPUs have had 30 ms out of their kernel, or for 150 ms.

With the present turns, one run had two stalls, and neither was a vCPU's. An unflushed stream stood still for 14.6 s, and an `exec` stream for 77 s. A run with an earlier form had the same two, of 13.5 and 77 s,
and a vCPU's of 6.8 s. Those streams were not traced.

**Test.** `tests/defects/stalls/stall-spread-on-slow-links`, which is an expected failure.

**Cost.** That of [the turns](bug-spread-on-slow-links.md).
