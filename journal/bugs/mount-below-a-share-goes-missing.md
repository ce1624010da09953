# A mount below a share goes missing, and the job sees an empty folder

**This bug is open.** A separate review that read the fixes to upgrades suspected it.

**How it showed.** A job counted 30 lines in a share, 20 of them on a file system that was mounted below it. It was suspended, and resumed without that mount. It then counted 10, and exited with 0. The result is the same whether f15e914 or this build suspends the job, so the upgrade is not the cause.

**Cause.** From reading: `node_of_folder` refuses another folder only in the place of a share's top. Below that, it takes one for a folder that the user has replaced, and gives it a new node.

**Why it stays.** No fix has been tried. The ledger would have to record which folders were mount points, and those of earlier releases do not. Refusing every replaced folder would stop jobs whose users replace one on purpose.

**Test.** `tests/defects/job/mount-below-a-share-goes-missing`, an expected failure.
