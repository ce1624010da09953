# A disk that fills just before a failover loses the guest

**How it showed.** One of four nodes was killed, and another's disk was filled 1.45 s later. That node was given new parity, could not spill it, and exited during the rebuild.

**Cause.** A view goes by the room that [each node last reported](one-loss-without-spill-room.md), which can be half a second old. The node found out when it allocated
the blocks, but the parity was seeded all the same. No view could take it back, since none may come during a rebuild.

**Fix.** A member that is given new parity and needs its file for it is a *claimant*. Nothing is seeded until every claimant has told the log that it holds its blocks, and that its
folder has answered a sync. If one is refused, or has no answer in 3 s, the log gives the view's new stripes up, and any move with them. They are still empty, so that needs no view, and the
rebuild goes on. The guest is reported as unprotected for lack of room, and a planned view makes the parity when there is some. The 3 s double each time that they run out, so a slow disk is waited for in the end.

To claim the blocks before reporting them would have taken 44 GiB on each server for a loss that may never come, and would not have shown a disk that hangs.

**Test.** `tests/defects/cluster/disk-fills-before-its-claim`. In `membership`'s simulator, `room_that_goes_just_before_*` and `disk_that_is_only_slow_is_waited_for_in_the_end`, and folders that
report more than they have in the random runs. In the engine's, `the_guest_outlives_faults_where_a_view_finds_less_room_than_was_reported`.

**Cost.** A new version of the protocol. Seeding waits for a sync and an entry in the log, which after a failover fall within the recovery grace. That was not measured. Views that need no file are as before.

**What is left.** A disk that [fails after the claim](spill-fails-in-a-rebuild.md) freezes the guest until it is mended.
