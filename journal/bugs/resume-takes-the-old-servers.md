# A resume takes the old servers, although new ones are named

**Found by** a separate review of backups, moves and Slurm.

**How it showed.** The folders of a suspended guest are copied to new servers, and `resume --config` names those. If the old nodes still run, the guest goes on there, with no warning, and the new ones only join it. When the old servers are switched off, the guest is lost, and its snapshot is spent.

**Cause.** `StateFolder::addresses` adds the last view's addresses to those that are named. `Snapshot::judge` takes the first place that has each share, and they are sorted by address. So the lower address wins.

**Fix.** The named nodes come first. The others are still heard, since they may know that the snapshot is spent, or have a share that no named node has.

**Cost.** None.

**Test.** `tests/defects/stored/resume-takes-the-old-servers`.
