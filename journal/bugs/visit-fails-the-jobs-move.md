# A visit makes the job fail to move a mount

**This bug is open.** A separate review of the fixes to containers found it.

**How it showed.** After `exec -- in-container /container true`, `mount --move` in the job failed with EINVAL, and the job with it. It is a regression, from [joining](joined-container-lacks-the-disk.md).

**Cause.** From reading: `join_jobs_mounts` makes all of the mounts of the job shared, for good. Linux moves no mount out of a shared one.

**Test.** `tests/defects/programs/visit-fails-the-jobs-move`.
