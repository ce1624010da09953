# With a state folder from before the start, `recover-disk` ended a live guest and discarded its writes

**How it showed.** The state folder of a run on a cluster was put back from a backup that was made while the guest was loaded. `recover-disk` ended the running guest, discarded its replicas, said that the disk was in its file, and exited 0.
If the nodes had been restarted or the guest was suspended, `stop`, `attach` and `resume` discarded them too.

**Cause.** Such a folder says that the replicas hold nothing of value. `recover-disk` never asked the nodes, and the other commands asked only whether a guest was running.

**Fix.** All of them ask, in `client/src/backup.rs`. A replica that has taken a write, or a snapshot, also shows that the guest has started.

**Test.** `folder_from_before_the_start_gives_up_neither_a_guest_nor_its_writes` and `folder_from_before_the_start_resumes_a_snapshot`.

**Cost.** Two more calls to each node, for a run whose client was killed before the start. `status` still believes such a folder, and says `stopped`.
