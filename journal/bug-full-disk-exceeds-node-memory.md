# On a full disk, a node holds more than its `--node-memory`

**How it showed.** [A disk filled just before a failover](bug-disk-fills-before-its-claim.md), on a node that lacked only a little. It went on with more RAM than it was allowed, and said so in its log.

**Cause.** A pool whose file cannot grow takes [an overdraft](bug-one-loss-without-spill-room.md) of a sixteenth of its budget, or 16 MiB if that is more. The dials count that as spilled.

**Fix.** None. Without the overdraft the node exits, which is worse. It is drawn only when the whole budget is in use, so to take it from inside the budget means that every plan
leaves that much free. The guest of 1,536 GiB has 12 GiB to spare on each node of 184 GiB, and would give up 11.5 of them.

**Test.** `tests/defects/cluster/full-disk-exceeds-node-memory`, as an expected failure.

**Cost.** None.
