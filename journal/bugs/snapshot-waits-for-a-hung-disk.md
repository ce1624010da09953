# A resumed guest's first output waits for a hung disk, if only two of the snapshot's folders are left

**This bug is open.** Nothing is lost.

**How it showed.** It was a known limit of [spending a snapshot](../spent-snapshots.md), and then got a script. A guest on three nodes was resumed, and had not spoken yet. One node was restarted, and the disk of another hung.
`exec` had no answer after 30 s. Without the restart it answered at once.

**Cause.** Output waits until two of the snapshot's members have marked it as spent. A restarted node is a new member, and its word counted only if fewer than two of the old ones were left (`LastSnapshot::review`). The one with the hung disk is still left.

**Tried.** A member says whether its folder had a share, and then counts. That does not help a node that is given a replica: its old copy of the disks is replaced, and its share goes with it (`remove_share_with_copy`). The script failed in five runs of five.

**Weighed, and not built.** A member with no share could count once it has written its note. But it may be on a server that `resume` never asks. The hung node's share and the absent node's would then be enough to resume a stale snapshot, after the loss of one folder.
Or `resume` could spend the snapshot while all its holders are there. A loss of power before the first output would then lose a guest that can now be resumed again, which is worse than this wait.

**Tests.** `tests/defects/cluster/snapshot-waits-for-a-hung-disk` and `snapshot-waits-beside-an-empty-folder` are expected failures of 39 s. They hang the write of the note, and not the whole disk.
