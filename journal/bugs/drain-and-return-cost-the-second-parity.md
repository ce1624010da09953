# On small folders, a drain and a return cost the second parity

**This bug is open.** It was found by a separate review of plans, room and parities.

**How it showed.** One of ten nodes was drained and started again. `survives` then stayed 1, with no detail, on the servers and disks that had given 2 (P171). One run of seven kept 2.

**Cause.** From reading: `Batch::towards` falls back to one parity when a step of a drain does not fit. The way back needs new stripes beside the old, which do not fit either.

**Fix.** None was built. Since parity is [made around full members](one-bad-disk-costs-the-second-parity.md), the script has passed in seven runs of seven,
and the second parity came back in membership's test world with 26 to 34 MiB of room. One run took 46 views, so the bug is not yet taken to be gone.

**Test.** `tests/defects/protection/drain-and-return-cost-the-second-parity`, an expected failure.

Nine more runs passed, four to six at a time on four cores. The fall back in `Batch::towards` is still there, and other amounts of room were not tried on real nodes, so it stays listed.
