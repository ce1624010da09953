# A job that had succeeded ended with 125, and its disk was not written back

**How it showed.** After a loss, the node with the only whole replica got SIGTERM, and rightly stayed. When the job ended, it exited before the client had read `--disk`.

**Cause.** A client reads the disks from idle nodes, once the guest has ended. A node that had been told to stop exited when the guest halted or ended, and an idle one exited at once.

**Fix.** A halt no longer counts as an end. When the guest does end, a replica hands the signal on to its next life, by leaving it pending. That also
covers a signal that comes between the two lives. An idle node that is told to stop stays until its copy is discarded, or until no client has read from it
for 30 s, and takes no other guest meanwhile. A second SIGTERM still ends it at once.

**Test.** `tests/defects/cluster/stopping-node-leaves-with-the-disk`. A third replica could hide the bug there, so two acceptance tests kill every other node:
`node_that_is_told_to_stop_stays_until_the_only_copy_has_been_read` and `node_that_was_told_to_stop_before_its_guest_ended_stays_for_the_only_copy_too`.

**Cost.** A replica can take 30 s to stop, if its guest has just ended and nobody has discarded its copy.
