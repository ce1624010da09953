# A resumed guest's first output waits for a hung disk, if only two of the snapshot's members are left

**This bug is open.** Nothing is lost.

**How it showed.** It was a known limit of [spending a snapshot](../spent-snapshots.md), and then got a script. A guest on three nodes was resumed, and had not spoken yet. One node was restarted, and the disk of another hung.
`exec` had no answer after 30 s. Without the restart it answered at once.

**Cause.** Output waits until two of the snapshot's members have marked it as spent. A restarted node is a new member, and its word counts only if fewer than two of the old ones are left (`LastSnapshot::review`). The one with the hung disk is still left.

**Fix.** None was tried. A new member's word cannot simply count: it may have only a note to show, which a full disk can refuse, and a stale snapshot could then be resumed. The log would have to know whose note was written.

**Test.** `tests/defects/cluster/snapshot-waits-for-a-hung-disk`, an expected failure of 39 s. It hangs the write of the note, and not the whole disk.
