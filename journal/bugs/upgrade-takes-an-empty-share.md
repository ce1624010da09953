# After an upgrade, an empty folder passes for the share

**Found by** a separate review of upgrades.

**How it showed.** f15e914 suspends a job that has read a share. When this build resumes it, the share has not been mounted again. The job finds no file, and exits with 0. `CHANGELOG.md` says that it stops with 125.

**Cause.** The old ledger has no `Folder` or `Shown` entries. So `node_of_folder` takes whichever folder it first sees, and `has_all_that_was_given` would pass any.

**Fix.** A folder that the ledger does not know is checked against `shared-names`. It is the same folder if one of those files is untouched, by its inode and its time of change. Otherwise it must have every name, and the bytes that the job has read. Its names then enter the ledger. The same now holds when a loss of power has cost the ledger.

**Cost.** One `stat` for each known name, once. The old record does not say which names have gone, so the very same folder is refused if every file that the job has seen in it has changed or gone. `attach --pass-read-errors` then goes on.

**Test.** `tests/defects/released/upgrade-takes-an-empty-share`, `tests/defects/released/upgraded-share-goes-on`, and `folder_that_the_ledger_does_not_know_may_lack_a_name_only_if_it_is_the_same`.
