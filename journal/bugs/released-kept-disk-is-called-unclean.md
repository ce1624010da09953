# `cp` called the kept disk of a job that ended well unclean

**Found by** a separate review of the operator's tools.

**How it showed.** For a job of release 0.1.0 that left results with no `--out`, `cp` exited with 125.

**Cause.** That release's root disk has no journal. Its guest synced, but lost its power before it had unmounted.

**Fix.** A guest syncs before it tells of results that it keeps, and the job's progress records that. `cp` takes that as it takes a clean superblock.

**Cost.** None. Without the state folder, or with `--stale`, such a disk is still not called whole.

**Test.** `tests/defects/released/released-kept-disk-is-called-unclean`, and `root_disk_with_no_journal_is_whole_once_the_guest_has_told_of_its_results`.
