# `evict` is refused for a pair that was resumed a second time

**This bug is open.** It was found by a separate review of the changes to the operator's tools.

**How it showed.** A quiet guest was resumed on two nodes. One was evicted, and the other died too. The snapshot was not spent, so it was resumed again. At the next loss `evict` exited with 125, since "the other node has been evicted already", and the guest stayed frozen. f15e914 cannot evict one of a pair.

**Cause.** From reading: a warrant counts as void once a later epoch is committed, but a resume goes back to the snapshot's epoch. `Warrant::after` then takes the new survivor for the rival of a node that no longer exists.

**Test.** `tests/defects/stored/evict-refused-after-a-second-resume`.
