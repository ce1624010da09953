# Writes stand still until memory is repaired, if the devices' disk fills after a failover

**This bug is open.** Nothing is lost.

**How it showed.** In the outside check's `spill-fills` (seed 105997) the node with the devices was killed, and the disk of the node that inherited them filled 2.2 s later. A synced write waited 7.0 s.
At seed 5 it was another replica's disk that filled, and a file's create and two syncs took 5.5 s.

**Cause.** Three waits follow the failover. A failing copy has a second and a half of patience. With four nodes or more, the new replica must be filled, since only one good copy is left. And the primary cannot go on without its own copy:
the devices must move, which takes a view, and a view that loses no node needs memory to be whole. That wait grows with the guest.

**Test.** `tests/defects/stalls/disk-fills-after-a-failover`, an expected failure. With 400 MB in use and 65 MB/s between all the nodes, no write completes for 12.7 to 14.0 s. With no full disk the wait is 2.5 s.

**What was tried.**

| | The script's longest wait | |
|---|---|---|
| No patience with a failing copy after a loss | 13.8 and 14.7 s | Not kept: the wait is for memory. |
| The planned view [no longer waits for the recovery grace](bug-disk-hangs-during-a-failover.md) | No shorter | Kept. At seed 105997 the grace had put the view off for 0.9 s after the disk was called bad, so this should help a small guest. |
| The log gives up the primary's copy too, once two others are sealed, and the primary orders changes without making them | 2.9, 3.6 and 5.0 s | Not kept. Reads then have no copy, and wait instead: 11.4 and 11.6 s with one direct read after each write. It also breaks the log's rule that the devices are beside a sealed copy, which two tests of `membership` check. |

The last is the way to a fix. It needs reads to be served by another replica, a fill that has another source, and that rule taken out of the log with care. A view before memory is whole was ruled out by reading: the next view drops the inheritances
from which lost slabs are still being rebuilt. Even with a fix, a loss and a full disk leave one good copy of three, so writes must wait for a fill, which grows with the disk.
