# A `stop` that failed ended the job later, or gave a snapshot up

**Found by** a separate review of the operator's tools.

**How it showed.** With no node in reach, `stop` exited with 125, and the next `attach` sent the job SIGTERM. A `stop` of a suspended guest whose nodes were off exited with 125 too, and the guest could no longer be resumed.

**Cause.** Only a `stop` with no client looked whether the nodes answer before it gave its order. And a run was marked as ending before its disk was written back.

**Fix.** Every orderly `stop` looks first, and one that fails removes its order. A suspended guest's disk is written back before anything is given up.

**Cost.** A suspended guest whose `--disk` cannot be written back takes `stop --force`. If the nodes fall silent just after the look, the job's SIGTERM stays queued, since it may have arrived.

**Test.** `tests/defects/stored/failed-stop-ends-the-job-later`, and `stop_that_cannot_write_the_disk_back_leaves_the_snapshot`.
