# Nodes on one disk each counted on all of its room

**How it showed.** Four nodes had their folders on one file system, with room for the spill file of one. After a loss, the survivors exited when their files could not grow.

**Cause.** [No view was checked to fit](one-loss-without-spill-room.md), and a check of each node's free space alone counts the same room several times.

**Fix.** A member says which file system of which machine its folder is on, and those that share one divide its free space.

**Test.** `tests/defects/cluster/spill-room-counted-twice`.

**Cost.** The shares are equal, so a node may be refused room that the others would not have used.
