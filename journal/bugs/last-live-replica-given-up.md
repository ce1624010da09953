# The last live replica is given up for two dead ones

**Who found it.** The simulator's `--faults promised`.

**How it showed.** `survives` was 2, and two nodes with replicas were killed. The third replica's disk filled before their eviction, and the guest froze for good.

**Cause.** The ledger gave that copy up, since it still counted the dead nodes' copies as good.

**Fix.** The disk is called bad at once. Its sealed copy goes only when a node with a good copy has seen that, and has said again that its own is sealed.

**Cost.** One more round of the log before writes go on without a bad disk.

**Test.** `full_disk_keeps_its_replica_while_the_nodes_of_the_other_two_are_dead` in `membership`.
