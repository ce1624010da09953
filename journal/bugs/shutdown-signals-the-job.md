# A client that was shut down with the rack ended the job

**Cause.** The client passed its SIGTERM on at once, while the nodes were about to suspend the guest. The job ended with 143, then or after `resume`.

**Fix.** The client of a protected guest holds SIGTERM back for as long as a node does, and drops it if the guest is being suspended. Only forgetting the signal at `resume` would not do, since it usually arrives before the snapshot.

**Test.** `tests/defects/cluster/shutdown-signals-the-job`.
