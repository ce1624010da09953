# On small folders, a drain and a return cost the second parity

**This bug is open.** It was found by a separate review of plans, room and parities.

**How it showed.** One of ten nodes was drained and started again. `survives` then stayed 1, with no detail, on the servers and disks that had given 2 (P171). One run of seven kept 2.

**Cause.** From reading: `Batch::towards` falls back to one parity when a step of a drain does not fit. The way back needs new stripes beside the old, which do not fit either.

**Fix.** None was tried.

**Test.** `tests/defects/protection/drain-and-return-cost-the-second-parity`, an expected failure.
