# `recover-disk --from` gave the copy that the devices' node had given up, and exited 0

**How it showed.** A separate review filled the disk of the node with the devices during a repair, let the guest write on, and cut all power. `recover-disk --from` with that folder alone wrote a disk that lacked four
confirmed writes, with only a warning. It did so even with the state folder at hand.

**Cause.** Any other replica deletes a copy that is given up. [The primary](disk-fills-in-a-long-repair.md) kept its own until the next view, and its full disk could not record that it was stale.
And the client saved the replicas only when a view began, although the log gives them up within one.

**Fix.** The primary removes its copy's seal, which needs no room, and little time whatever the disk's size. The client saves its view again when that has fewer replicas, which also exposes the copy on a disk that hangs.

**Test.** `tests/defects/cluster/given-up-copy-alone`, for each half.

**Cost.** One sync more on the primary, and one in the state folder, when a copy is given up. They were not timed. No format has changed.

**Limits.** A disk that refuses even the removal, or whose copy a snapshot needs, keeps the seal. With nothing else of its run, that folder is [like a lost node's](stale-folder-alone.md).
