# A failed suspension halts a run whose folder was renamed

**Found by** a separate review of backups, moves and Slurm.

**How it shows.** A local run's state folder is renamed while it has no client. Left alone, the job ends well. But `suspend` fails, says that the guest runs on, and the job is then halted at its next write. Its disks are kept.

**Cause.** Nodes use their open replicas, but make new files under the old path, which confinement refuses. The attempt begins a view that no replica can record, and that counts as a failure of every disk.

**Fix.** A node keeps its folder open, and asks the kernel for that folder's name whenever it makes a file (`disk/whereabouts.rs`). So a failover after the rename is mended too.
To work in the folder by relative paths would have been shorter, but messages would no longer say which server's folder is full.
A replica's file that is removed after a rename still cannot be put back, and the replica is given up.

**Cost.** One `readlink` for each file that is made, and none for a write.

**Test.** `tests/defects/stored/suspend-halts-a-renamed-run`.
