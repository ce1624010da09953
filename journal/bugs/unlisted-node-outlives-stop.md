# `stop` killed no node where the kernel lists no locks

**How it showed.** With an empty `/proc/locks`, three paused nodes outlived `stop --force`.

**Cause.** That list had become the [only source](confinement-gaps.md) of a node's process id.

**Fix.** If the list names nobody, the id in `node.json` counts, provided that its process has the lock's file open.

**Test.** `tests/defects/hangs/unlisted-node-outlives-stop`.

**Cost.** None.
