# The Slurm script spends a snapshot, and then kills its guest

**Found by** a separate review of backups, moves and Slurm.

**How it showed.** A job resumes a guest while its shared folder is away, as when a file server is not mounted. It exits with 125. With the folder back, the next job finds the snapshot stale, and the guest is lost.

**Cause.** `resume` starts the guest before it opens the shares, so the stage is `Started` when it fails. The script then runs `cp`, whose output spends the snapshot, and [kills the nodes](slurm-kills-a-waiting-guest.md).

**Fix.** The guest is [suspended again](slurm-kills-a-waiting-guest.md), before any `cp`.

**Cost.** One resume and one suspension in vain.

**Test.** `tests/defects/stored/slurm-spends-a-snapshot-in-vain`.
