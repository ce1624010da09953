# The Slurm script removed the only copies of a disk

**How it showed.** The client was killed while it wrote `--disk` back, and the script removed every node's folder.

**Cause.** The script kept the folders only for exit status 125, or for results.

**Fix.** It removes a folder only if the run's stage is `Ended`, no results are held, and the folder has no sealed replica.

**Test.** `tests/defects/cluster/sbatch-removes-unsaved-disk`.

**Cost.** None.
