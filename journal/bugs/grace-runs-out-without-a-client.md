# The grace runs out while a share has no client

It was found by a separate review of pipes, signals and containers.

**How it showed.** COMMAND left a process that needed 2 s and a shared file. The client was away for longer than `--grace`. The process was killed, its result was empty, and `attach` exited with 125.

**Cause.** `wait_for_leftovers` stops its clock for output and for disks, but not for a share.

**Fix.** While the runner waits for leftovers, a thread asks the client for a share's `statfs`. The grace stands still once that has had no answer for a second.

**Cost.** With a share and no client, a leftover lives on even if it needs no share. The grace after a signal is unchanged, so `stop` still ends it. An image must be built again.

**Test.** `tests/defects/connectors/grace-runs-out-without-a-client`.
