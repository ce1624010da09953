# 270,000 small inputs filled a disk of 16 GiB

**Cause.** The root disk had an inode for every 64 KiB, and was sized by bytes alone.

**Fix.** It has one for every 16 KiB. The client reads the free inodes and blocks from the superblock, and grows the disk for twice the inputs' number.
`plan` and `run` refuse what cannot fit. Holes in the image no longer pass for free room, since the journal and the inode tables are holes too.

**Tests.** `tests/defects/job/root-disk-out-of-inodes`, and `disk_grows_by_itself_for_more_inputs_than_it_has_inodes`.
