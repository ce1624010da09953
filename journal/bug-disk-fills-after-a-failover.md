# Writes stand still until memory is repaired, if the devices' disk fills after a failover

**This bug is open.** Nothing is lost.

**How it showed.** In the outside check's `spill-fills` (seed 105997) the node with the devices was killed, and the disk of the node that inherited them filled 2.2 s later. A synced write waited 7.0 s.
At seed 5 it was another replica's disk that filled, and a file's create and two syncs took 5.5 s.

**Cause.** Three waits follow the failover. A failing copy has a second and a half of patience. With four nodes or more, the new replica must be filled, since only one good copy is left. And the primary cannot go on without its own copy:
the devices must move, which takes a view, and a view that loses no node needs memory to be whole. That wait grows with the guest.

**Test.** `tests/defects/stalls/disk-fills-after-a-failover`, an expected failure. With 400 MB in use and 65 MB/s between all the nodes, no write completes for 12.7 to 14.0 s. With no full disk the wait is 2.5 s.
