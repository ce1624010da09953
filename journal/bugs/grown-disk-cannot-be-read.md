# `spanvm cp` called a disk damaged that had just grown

**How it showed.** A guest with `--scratch 18G` was lost within half a minute of its start, and not even its synced files could be fetched.

**Cause.** The runner grew the file system and did not sync it, so the superblock named groups whose descriptors were not on the disk. The reader
refused a disk with any bad descriptor.

**Fix.** `grow_root` syncs the file system before any file can be put in the new groups. [The new reader](kept-disk-gives-wrong-bytes.md) reads a
descriptor only when a file needs it.

**Test.** `tests/defects/job/grown-disk-cannot-be-read`; `groups_that_have_no_descriptors_yet_hide_nothing` in `crates/tools/job/tests/kept_disk.rs`.

**Cost.** One more sync before a job whose disk grows (not measured).
