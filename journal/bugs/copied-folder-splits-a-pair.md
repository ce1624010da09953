# Both sides of a split pair go on, from two copies of the state folder

**This bug is partly open.** It was known when [the rule for a pair](../pairs.md) was made.

**How it showed.** A guest's two nodes were cut apart. One was evicted with the state folder, and the other with an earlier copy of it. Both commands succeeded, so each side would go on with its next new node.

**Cause.** Only the state folder kept the last warrant, and a copy or a restored backup does not have it.

**Fix.** The run's two witnesses keep the warrant as well, and any of the three places can refuse the next. They are asked in one order, so two rivals cannot bar each other.
A witness that is missing or cannot be written tells nothing, as elsewhere.

**What is left.** Copies on two machines, or of two users, share no witness. [No rule](../pairs.md) tells that from the loss of the first machine.

**Cost.** Two more small synced files for such an eviction, which waits while a witness's disk hangs.

**Test.** `tests/defects/cluster/split-pair-goes-on-once`.
