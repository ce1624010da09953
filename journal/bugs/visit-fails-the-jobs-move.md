# A visit makes the job fail to move a mount

**This bug is open.** A separate review of the fixes to containers found it.

**How it showed.** After `exec -- in-container /container true`, `mount --move` in the job failed with EINVAL, and the job with it. It is a regression, from [joining](joined-container-lacks-the-disk.md).

**Cause.** `join_jobs_mounts` makes all of the mounts of the job shared, for good. Linux moves no mount out of a shared one.

**Why it stays.** Linux passes on a new mount only from a shared parent, and moves one only from a parent that is not shared. None of these was built. Each would allow a wrong result with status 0, where this bug gives an error:

| Option | |
|---|---|
| A private copy of the job's mounts | A visitor lacks a disk that the job mounts later, and what it writes there is lost. That is [the old bug](joined-container-lacks-the-disk.md). |
| The job's own namespace | A visitor's mounts cover the job's files, and it lacks those that the guest has made since. |
| A process that copies each change | A visitor may write before the copy is there. |
| Private again after the last visit | A move during a visit still fails, and a daemon that a visit has left gets the old bug. |

`mount --make-rprivate /` before the move lets it succeed, as on a host with systemd.

**Test.** `tests/defects/programs/visit-fails-the-jobs-move`.
