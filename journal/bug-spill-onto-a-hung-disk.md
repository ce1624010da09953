# A loss beside a hung disk freezes a guest that must spill

**This bug is open.**

**How it showed.** A node's file system was frozen, and another node was killed. The guest stayed frozen until that file system answered, and then went on unharmed.

**Cause.** A hung disk still reports room, so the failover gives its node more than fits in memory, and its workers block on the spill file.

**Fix.** None has been tried.

**Test.** `tests/defects/stalls/spill-onto-a-hung-disk`, which is an expected failure.
