# `resume` waited for one hung disk

**Who found it.** A separate review of the clients' record under faults.

**How it showed.** It said nothing for the 100 s that were tried, with four sound folders of five.

**Cause.** The node still answers calls, and `LOADING_PATIENCE` is 600 s.

**Fix.** `resume` says which node it waits for. It goes on without that node once all the others are ready, the guest can do without it, and it has shown no progress for 30 s.
A shorter `LOADING_PATIENCE` would have been simpler. But a node shows no progress while it opens its copy, so a large guest on slow disks might never have been resumed.

**Test.** `tests/defects/host-disks/resume-waits-for-a-hung-disk`.

**Cost.** A sound node that takes 30 s longer than all the rest to open its copy is left out, which costs a failover and a repair.
