# The Slurm script removes shares of a snapshot

**Found by** a separate review of backups, moves and Slurm.

**How it shows.** A guest on five servers is suspended. A job with `SPANVM_RESUME` finds no `state/run.json`, because the folder has only partly been copied, or `state` has been moved. It exits with 125, and removes the scratch folders of two servers. The snapshot is then beyond repair.

**Cause.** The script takes a missing `run.json` for a run that never began. Its last guard keeps only folders with a sealed replica, and at most three have one.

**Still open.** A job that resumes should refuse a folder without a run before it starts any node, and the guard should keep a folder that has a `share`.

**Test.** `tests/defects/stored/slurm-removes-a-snapshots-shares`, which is expected to fail.
