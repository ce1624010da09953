# Two read-only containers shared their changes

**Found by** a separate review of the second fixes to containers, shares and replicas.

**How it showed.** The second one on a loop device had the first one's file, with status 0.

**Cause.** The changes were named by device and inode.

**Fix.** They are named by the mount's unique number.

**Cost.** A container that is mounted anew starts without its earlier changes.

**Test.** `tests/defects/programs/read-only-containers-share-changes`.
