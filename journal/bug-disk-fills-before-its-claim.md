# A disk that fills just before a failover loses the guest

**How it showed.** One of four nodes was killed, and another's disk was filled 1.45 s later. That node was given new parity, could not spill it, and exited during the rebuild.

**Cause.** A view goes by the room that [each node last reported](bug-one-loss-without-spill-room.md), which can be half a second old. The node finds out when it allocates
the blocks, but no view takes parity back before it has been made.

**Fix.** None, and none was tried. It needs a view that gives up unseeded stripes before the last one is whole. Measuring more often would only shorten the moment.

**Test.** `tests/defects/cluster/disk-fills-before-its-claim`, as an expected failure.

**Cost.** None.
