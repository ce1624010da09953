# `cp` refused a whole result that was shorter than an old one

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** The status was 125, and the old file stayed.

**Cause.** The guard of [cp-from-folders-empties-the-users-input](cp-from-folders-empties-the-users-input.md) held for a synced disk too.

**Fix.** On a disk that is on record as synced, it holds only for what may be an earlier release's mount point.

**Cost.** None.

**Test.** `tests/defects/results/shorter-result-is-not-fetched`.
