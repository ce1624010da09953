# A backup of everything that is left of a run passed for the newest

**How it showed.** The nodes' folders and the state folder are put back from one backup, and the [generation](../newest-copy.md) beside `--disk` knows no better. It was restored too, or is gone, or the run
had no `--disk`, or the guest made its later writes with no client and in the same view. `recover-disk`, `cp` and `stop` then take the old disk, and `resume` takes a stale snapshot.

**Cause.** Every file is as it would be after a loss of all power at the time of the backup, and then the disk must be given.

**Fix.** Two [witnesses](../witnesses.md) keep the generation too, and proof takes one that is no copy. Writes that only the nodes knew of remain [a limit](../../docs/operating.md#which-copy-is-the-newest).

**Test.** `tests/defects/cluster/backup-of-everything`.
