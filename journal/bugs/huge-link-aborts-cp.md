# `spanvm cp` ran out of memory on a link

**How it showed.** A link on a kept disk claimed to be 64 GiB long. `cp` aborted, and left its copy of the disk behind.

**Cause.** The ext4 library took as much memory as the inode said, also for a link on the way to the path that was asked for.

**Fix.** In [the new reader](kept-disk-gives-wrong-bytes.md) a link is at most 4,095 bytes, and everything else is read in pieces. A folder is
visited once, and all folders together are held to the disk's size. The link is reported, and the other files are saved.

**Test.** `tests/defects/security/huge-link-aborts-cp`; `damage_costs_only_what_it_touches_and_is_reported` and `junk_is_an_error_at_worst` in
`crates/tools/job/tests/kept_disk.rs`.

**Cost.** None.

**A relative,** which a separate review mended. A file's holes were written out as zeros, so a sparse file of terabytes filled the host's disk and
ended the copy. They are now skipped (`holes_take_neither_room_nor_time`). A guest that is alive still sends its holes as zeros.
