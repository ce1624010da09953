# Writes stand still until memory is repaired, if the devices' disk hangs after a failover

**This bug is open.** Nothing is lost.

**How it showed.** It is what is left of [the disk that hangs during a failover](disk-hangs-during-a-failover.md), once the guest is large.

**Cause.** The thread that orders the guest's writes also works on its own node's files, and hangs with them. The devices must move, which takes a view, and a view that loses no node needs memory to be whole.

**Tried.** The devices [can now do without their own copy](disk-fills-in-a-long-repair.md). That mends a disk which fills or fails, but not this: the thread never hears of it.
It would take a second thread for the primary's own copy, which it would treat as it does the other replicas. That was not built.
Nor would it be enough for the script, in which the loss and the hang leave one good copy. The second is filled from the primary's own, so a fill would have to be read from another replica too.
The same wait follows a hang during a join or a drain, since memory is not whole then either. That is from reading.
A view before memory is whole would drop the inheritances from which lost slabs are still being rebuilt.

**Test.** `tests/defects/stalls/disk-hangs-in-a-long-repair`, an expected failure. With 400 MB in use and 65 MB/s between all the nodes, no write completes for 14.1 s.
