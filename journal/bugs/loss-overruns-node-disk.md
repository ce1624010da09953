# After a loss, the second parity outgrows `--node-disk`

**This bug is open.** It was found by a separate review of plans, room and parities.

**How it showed.** With `--node-disk 16M`, one loss among ten nodes left 48 MiB in a folder. The manual says that the flag caps a second parity on disk.

**Cause.** From reading: only the client checks that cap, and only for the first view.

**Fix.** None was tried.

**Test.** `tests/defects/protection/loss-overruns-node-disk`, an expected failure.
