# Writes wait for a new replica, if one is lost and another's disk then fills

**This bug is open.** Nothing is lost.

**How it showed.** In the outside check's `spill-fills` (seed 105997) the node with the devices was killed, and the disk of the node that inherited them filled 2.2 s later. A synced write waited 7.0 s.
At seed 5 it was another replica's disk that filled, and a file's create and two syncs took 5.5 s.

**Cause.** The two faults leave one good copy of three, and a write needs two. So writes wait until the new replica has been filled, which grows with the disk and shares the links with the repair of memory. With only two nodes left, they wait for room.

**Test.** `tests/defects/stalls/disk-fills-after-a-failover`, an expected failure. With 400 MB in use and 65 MB/s between all the nodes, the wait was 2.6 s in one run, and 6.0 s in one whose cores were shared. With no full disk it is 2.5 s.

**What was tried.**

| | The script's longest wait | |
|---|---|---|
| At first | 12.7 to 14.0 s | Writes also waited until memory was whole. |
| No patience with a failing copy after a loss | 13.8 and 14.7 s | Not kept. |
| The planned view [no longer waits for the recovery grace](disk-hangs-during-a-failover.md) | No shorter | Kept, for a small guest. |
| The devices [go on without their own copy](disk-fills-in-a-long-repair.md) | 2.6 and 6.0 s | Kept. The wait no longer grows with the guest's memory. |

With two good copies left, a write can [wait for held output and then for the full disk](disk-fills-behind-held-output.md).

To complete a write on one copy would put it at risk. Room that is set aside beforehand was not built: a replica is sparse, so a reserve would last only for so many writes, and would take the room that the spill file needs just then.
