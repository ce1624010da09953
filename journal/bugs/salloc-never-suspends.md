# A job under `salloc` was not suspended before its time limit

**How it showed.** Slurm killed the nodes at the limit, and the guest was lost.

**Cause.** Only `sbatch` reads `#SBATCH --signal`, and `salloc` cannot signal the script.

**Fix.** The script asks `squeue` for the time left, each minute, under both commands. `SLURM_JOB_END_TIME` would miss a changed limit, and Slurm 22 lacks it.

**Test.** `tests/defects/cluster/salloc-never-suspends`, and `services/salloc-under-slurm` on real Slurm.

**Cost.** One call of `squeue` a minute.
