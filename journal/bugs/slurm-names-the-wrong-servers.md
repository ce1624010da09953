# The Slurm script names the wrong servers for a snapshot

**Found by** a separate review of backups, moves and Slurm.

**How it showed.** A job that Slurm itself requeues is suspended, but is not tied to its servers. If it starts on others, it exits with 125, and says that the snapshot is on those, and that a job there goes on from it. The snapshot is whole, on the first servers.

**Cause.** The message uses `SLURM_JOB_NODELIST`, and the job's folder has no record of the servers.

**Fix.** A job in which the guest has run notes its servers at the suspension, and the message names those.

**Cost.** None.

**Test.** `tests/defects/stored/slurm-names-the-wrong-servers`.
