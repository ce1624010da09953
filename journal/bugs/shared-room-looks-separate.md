# Folders with device numbers of their own counted the same room twice

**How it showed.** Four nodes had their folders on overlays of one file system. After a loss, the survivors exited when their files could not grow.

**Cause.** Nodes [divide the room of a file system](spill-room-counted-twice.md) that they know they share. Overlays, subvolumes and exports hide that.

**Fix.** The room is still reported twice, but only one node gets the blocks. The other's [claim](disk-fills-before-its-claim.md) fails, and the parity is not made.

**Test.** `tests/defects/cluster/shared-room-looks-separate`.

**Cost.** A node whose claim was met keeps its blocks.
