# Disks that have room again leave the guest unprotected for ever longer

A separate review of a record against the promises found it.

**How it showed.** All disks of three nodes were full for some seconds, five times. After room was made, `survives` stayed 0 for about 3, 8, 17, 36 and over 70 s. Output and writes went on meanwhile, while `status` said that the disks were full and that writes waited. Five nodes showed it in one run of two. That breaks P4 and P55.

**Cause.** From reading: a bad disk's rest doubles up to ten minutes, and is never reset while the node lives (`disk_watch.rs`). [It is cut short](rested-disk-ends-the-run.md) only for a node with no replica, but the last two keep theirs.

**Fix.** While the guest lacks a second good copy, a disk that has kept its replica rests for only the first five seconds. The long rests are there to save views, and to try such a disk costs none.

**Cost.** A disk that only seems mended is tried every five seconds for as long as the guest has no better one.

**Test.** `tests/defects/protection/mended-disks-stay-bad`.
