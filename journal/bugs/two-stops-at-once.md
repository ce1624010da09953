# One of two stops at once failed

**Found by** a separate review of the last fixes.

**How it showed.** Several `stop` commands were given together. One exited with 125, since it could not write its order, although the job was being ended.

**Cause.** All wrote the same draft, and the first rename took it away.

**Fix.** They take turns under a lock.

**Cost.** None.

**Test.** `tests/defects/stored/two-stops-at-once`.
