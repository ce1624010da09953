# A spread Linux stands still on slow, narrow links

**This bug is open.**

**How it showed.** With gathering switched off, on links of 3 ms and 65 MB/s, Linux stands still for up to 93 s, with or without a loss.

**Cause** and **what was tried** are those of [the same bug without a cap on the links](bug-spread-on-slow-links.md).

It still failed with timely ticks and hurried commits, in its one run. One of its stalls was 12.1 s.

With nodes that took turns, a trace of one run had vCPU 0 out of its program for 33 and 38 s at a stretch. The devices are on another node, so one interrupt is six device accesses and a dozen misses, or about 50 ms.
Every source was ready again when the node's turn came, since [their rests](starvation.md) go by the clock, and so the handlers took all of it. Turns would need those rests to count only the time in which the vCPU may run.

**Test.** `tests/defects/stalls/stall-spread-on-slow-links`, which is an expected failure.

**Cost.** None of its own.
