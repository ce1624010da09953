# Writes stood still until memory was repaired, if the devices' disk filled meanwhile

**How it showed.** In the outside check's `spill-fills` (seed 105997) the node with the devices was killed, and the disk of the node that inherited them filled 2.2 s later. A synced write waited 7.0 s.
With 400 MB in use and 65 MB/s between all the nodes, no write completed for 12.7 to 14.0 s, against 2.5 s with no full disk.

**Cause.** The primary could not go on without its own copy. So the devices had to move, which takes a view, and a view that loses no node needs memory to be whole. That wait grew with the guest.

**Fix.** While memory is not whole, the log gives up the primary's copy by the same rule as any other: only while two others are good, which record that before the next write completes.
The primary then orders changes without making them, and sends each read to a sealed replica, behind the changes so far. The devices move once memory is whole, even if the disk has room again.

**Test.** `tests/defects/stalls/disk-fills-in-a-long-repair`, where reads and writes go on after 1.0 and 1.8 s. Without the fix they waited 6.5 s, until the repair was over. In the disks' simulation, `guest_reads_and_writes_while_the_primary_has_no_copy`, `copy_that_the_primary_has_given_up_never_passes_for_current` and
`no_write_is_lost_and_no_read_is_wrong_through_trouble_in_repairs`; on real files, `primary_with_no_copy_reads_from_a_replica_that_has_the_blocks`; and `bad_copy_beside_the_devices_is_given_up_during_a_repair_and_they_move_after_it` in `membership`.
The oracle of `membership` had the old rule. It now asks for a sealed copy beside the devices or two elsewhere, and each view must still begin with one beside them.
A separate review added `no_read_is_wrong_or_left_waiting_if_the_primary_loses_its_copy_while_it_mends_or_fills`, and planted five faults, which the simulation caught: a read from the stale copy, replies taken out of order,
a change that skips a replica, changes confirmed as the copy is given up, and no new record.
`reads_get_their_own_replies_if_the_primary_loses_its_copy_while_it_mends_it` shows why reads wait for a mend that is under way: without that, two were never answered. A fill that was under way [was blamed on its target](good-disk-blamed-for-a-fill.md).

**Cost.** Until the devices move, each read crosses the bulk lane, and damage in a replica is not mended. The log has a new rule, so the protocol has a new version.

**Limits.** A write still needs two good copies. A loss and a full disk can leave one, and then [writes wait for a fill](disk-fills-after-a-failover.md). That is an open bug, and so is [a disk that hangs](disk-hangs-in-a-long-repair.md).
