# A drain never ended when the next node had no room for the replica

**How it showed.** `spanvm drain` waited for ever, though a fifth node had room, and until it ended nothing could join or be suspended.

**Cause.** A move named its replicas once and for all, and the log ignored a node that declined one during a move.

**Fix.** Replicas are no part of a move. [Every view arranges them](full-disk-then-one-loss.md), and passes over the disks that the log knows to be bad. A drained node keeps its copy until the
others are sealed. If fewer than two others have good disks, the drain is called off or refused, with that reason. A third copy that nobody can take holds nothing up.

**Test.** `tests/defects/hangs/drain-onto-full-disk-hangs`. The first view now passes that node over, so the `membership` crate fails a disk during the drain: `drain_passes_a_replica_on_past_a_full_disk`,
`drain_is_called_off_when_too_few_disks_can_take_a_replica`, `third_copy_that_nobody_can_take_holds_up_no_join_drain_or_suspension`.

**Cost.** A drain may leave two replicas, where no third node has room.
