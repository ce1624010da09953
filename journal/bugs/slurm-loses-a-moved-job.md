# A Slurm job is lost when its folder has been copied

**Found by** a separate review of backups, moves and Slurm.

**How it showed.** A suspended job's folder is copied, and a job with `SPANVM_RESUME` and `--moved` goes on from it. That exits with 125, and the next finds the snapshot stale. The guest is lost. A mere `chmod -R` of `spanvm-JOB`, while the job waits in the queue, does the same.

**Cause.** With a folder that looks like a copy, all that the last log has beyond the record must be the job's output. But the script and Slurm always add lines there. The client refuses that log only once the guest runs, and the script then [kills the nodes](slurm-kills-a-waiting-guest.md), with the snapshot spent.

**Fix.** The guest is [suspended again](slurm-kills-a-waiting-guest.md), and the next job goes on.

**Cost.** The first job from a copied folder still refuses the old log, and exits with 125.

**Test.** `tests/defects/stored/slurm-loses-a-moved-job`.
