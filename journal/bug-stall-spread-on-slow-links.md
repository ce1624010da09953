# A spread Linux stands still on slow, narrow links

**This bug is open.**

**How it showed.** With gathering switched off, on links of 3 ms and 65 MB/s, Linux stands still for up to 93 s, with or without a loss.

**Cause** and **what was tried** are those of [the same bug without a cap on the links](bug-spread-on-slow-links.md).

It still failed with those changes, in its one run. One of its stalls was 12.1 s.

**Test.** `tests/defects/stalls/stall-spread-on-slow-links`, which is an expected failure.

**Cost.** None of its own.
