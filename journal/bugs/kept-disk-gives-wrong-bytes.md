# `spanvm cp` exited 0 and gave another file's bytes

**How it showed.** A file that had been given room by `fallocate`, written and synced, came out of a kept root disk with the bytes of other files in
it.

**Cause.** ext4-view 1.0.0 takes an extent's length as it stands, though its top bit marks room that was never written. It is the newest release, it
shows neither extents nor inode numbers, and its one fork has no stable release.

**Fix.** `crates/tools/job/src/ext4` takes the library's place, for the profiler too. It reads extent trees, block maps, folders, links and a
committed journal, checks the checksums of inodes, trees and folders, and refuses features that it does not know. A damaged block of a folder now
costs only the names in that block.

**Test.** `tests/defects/job/kept-disk-gives-wrong-bytes`. `crates/tools/job/tests/kept_disk.rs` compares the reader with e2fsprogs on four layouts,
with holes, unwritten room, trees three levels high, indexed folders and journals, and feeds it damage.

**Cost.** About 660 lines of our own, and the crate `crc32c`. Fetching 900 MiB in 2,702 files took 7.2 s, against 8.3 s, once each on a busy machine.
The checksums inside a journal are not checked, since the replicas check every block.
