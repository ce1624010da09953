# The grace runs out while a share has no client

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** COMMAND left a process that needed 2 s and a shared file. The client was away for longer than `--grace`. The process was killed, its result was empty, and `attach` exited with 125.

**Cause.** `wait_for_leftovers` stops its clock for output and for disks, but not for a share.

**Fix.** None was tried.

**Test.** `tests/defects/connectors/grace-runs-out-without-a-client`, an expected failure.
