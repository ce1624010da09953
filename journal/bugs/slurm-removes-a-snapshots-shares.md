# The Slurm script removes shares of a snapshot

**Found by** a separate review of backups, moves and Slurm.

**How it showed.** A guest on five servers is suspended. A job with `SPANVM_RESUME` finds no `state/run.json`, because the folder has only partly been copied, or `state` has been moved. It exits with 125, and removes the scratch folders of two servers. The snapshot is then beyond repair.

**Cause.** The script takes a missing `run.json` for a run that never began. Its last guard keeps only folders with a sealed replica, and at most three have one.

**Fix.** A job that resumes refuses a folder without a run before it starts any node. A scratch folder that has a share stays.

**Cost.** None.

**Test.** `tests/defects/stored/slurm-removes-a-snapshots-shares`.
