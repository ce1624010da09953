# The Slurm script kills a detached job, and exits with 0

**Found by** a separate review of backups, moves and Slurm.

**How it showed.** With `--detach` among the script's arguments, Slurm reports the job as completed a moment after COMMAND has started. The guest has been killed, and `spanvm-JOB/out` has half-written results.

**Cause.** The script takes the first client's exit for the end of the run, and passes on its status.

**Fix.** The script refuses the flag, and never exits with 0 from a run that is still started.

**Cost.** None.

**Test.** `tests/defects/stored/slurm-kills-a-detached-job`.
