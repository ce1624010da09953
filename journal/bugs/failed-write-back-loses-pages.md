# A disk that failed writes for a while lost spilled pages

**How it showed.** The device under a node's folder refused writes. The host had taken them into its cache, and later dropped them. The pages came back damaged or not at all, which during a rebuild loses the guest.

**Cause.** A frame left RAM as soon as `write` returned, which says nothing of the disk.

**Fix.** Dirty frames are written in batches, and leave RAM only once the host has reported their write-back as good. An error is [waited out](spill-fails-in-a-rebuild.md), with the frames still in RAM.
A separate review found that this [did nothing on overlayfs](failed-write-back-under-overlay.md).

**Test.** `tests/defects/cluster/failed-write-back-loses-pages`.

**Cost.** Writers of spilled memory now go at the disk's pace, and a disk that stalls for seconds costs its node, where the host's cache used to hide that. With a first version, on a busy machine, a guest that rewrote 176 MiB on four nodes
of 48 MiB did 7 and 17% less work, and was protected 4.8 and 5.3 s after a loss, against 3.4 and 2.8. On eight nodes of 12 MiB there was no difference, and 22% less work beside a synced writer. No spinning disk was tried.
In one run, the disk under all four nodes of such a guest was frozen for 2, 4 and 8 s. The guest went on each time, and the longest stall cost one node and a rollback of 1.4 s.
