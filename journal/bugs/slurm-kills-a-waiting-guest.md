# The Slurm script kills a guest that waits for its client

**Found by** a separate review of backups, moves and Slurm.

**How it showed.** The client meets an error that can be mended, such as a shared file that has been touched. It exits with 125, and says that the guest waits for `attach`. The script then kills the nodes, so all of the job's work in memory is lost, and `--disk` is not written back.

**Cause.** After the client, the script calls `stop_nodes` even if the run's stage is `Started`. `srun` answers its SIGTERM with SIGKILL, so the nodes cannot suspend the guest by themselves.

**Fix.** One rule: before the script ends the nodes, it suspends a guest whose run is still started.

**Cost.** A frozen guest keeps the servers for `SPANVM_SUSPEND_SECONDS`. The results so far stay with the snapshot.

**Test.** `tests/defects/stored/slurm-kills-a-waiting-guest`.
