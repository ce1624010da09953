# A backup of everything that is left of a run passes for the newest

**This bug is open.**

**How it shows.** The nodes' folders and the state folder are put back from one backup, and the [generation](../newest-copy.md) beside `--disk` knows no better. It was restored too, or is gone, or the run
had no `--disk`, or the guest made its later writes with no client and in the same view. `recover-disk`, `cp` and `stop` then take the old disk, and `resume` takes a stale snapshot.

**Cause.** Every file is as it would be after a loss of all power at the time of the backup, and then the disk must be given.

**Test.** `tests/defects/cluster/backup-of-everything`, an expected failure.
