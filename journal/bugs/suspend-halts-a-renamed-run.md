# A failed suspension halts a run whose folder was renamed

**Found by** a separate review of backups, moves and Slurm.

**How it shows.** A local run's state folder is renamed while it has no client. Left alone, the job ends well. But `suspend` fails, says that the guest runs on, and the job is then halted at its next write. Its disks are kept.

**Cause.** Nodes use their open replicas, but make new files under the old path, which confinement refuses. The attempt begins a view that no replica can record, and that counts as a failure of every disk.

**Still open.** Nodes could make their files through the folder that they have open. Until then, suspend a guest before you move its folder.

**Test.** `tests/defects/stored/suspend-halts-a-renamed-run`, which is expected to fail.
