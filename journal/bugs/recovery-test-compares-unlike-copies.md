# A test of `recover-disk` failed now and then, on a right system

**How it showed.** `disk_is_recovered_through_nodes_that_were_started_again` failed in one of 180 runs.

**Cause.** It wanted the disk from two replicas to equal the one from all three. But the nodes die while the guest writes, and the third can be ahead. In the case that was recorded it had three more blocks,
of a version that was not yet flushed. Both disks had every flushed write.

**Fix.** The disk from the nodes must equal the one from all three folders, byte for byte, and the one from two folders must have every flushed write.

**Test.** That test, which then passed 149 runs, the recorded case among them.

**Cost.** None.
