# After an upgrade, an empty folder passes for the share

**Found by** a separate review of upgrades.

**How it shows.** f15e914 suspends a job that has read a share. When this build resumes it, the share has not been mounted again. The job finds no file, and exits with 0. `CHANGELOG.md` says that it stops with 125.

**Cause.** The old ledger has no `Folder` or `Shown` entries. So `node_of_folder` takes whichever folder it first sees, and `has_all_that_was_given` would pass any.

**Still open.** The old ledger does have the files that were opened, and `shared-names` has their paths. Until then, check every share before the first `resume`.

**Test.** `tests/defects/released/upgrade-takes-an-empty-share`, which is expected to fail.
