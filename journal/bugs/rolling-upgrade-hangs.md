# A rolling upgrade hung when the replica came round again

**How it showed.** On folders with half as much room again as `spanvm plan` asked for, the drain of a later server never ended.

**Cause.** A drained node kept its old copy, so it had no room for a new one, and the drain had nowhere else to turn.

**Fix.** [Stale copies are freed](stale-replica-blocks-protection.md), and [a drain passes a replica on or is called off](drain-onto-full-disk-hangs.md).

**Test.** `tests/defects/hangs/rolling-upgrade-hangs`, and the tests of those two.

**Cost.** None of its own.
