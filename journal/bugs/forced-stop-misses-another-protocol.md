# `stop --force` leaves a cluster's job of another protocol running

**Found by** a separate review of upgrades.

**How it showed.** `CHANGELOG.md` says to add `--force` for a running job of another protocol. On a cluster that exits with 0, says that the nodes do not answer, and records the run as ended. The guest runs on and holds the nodes, and its own build's `exec --state` says that it has ended. With a `--disk` the status is 125, and the advice includes `rm --force`.

**Cause.** With `--force`, a node that refuses the protocol counts as silent. Every other command names the protocol.

**Fix.** If another build began the run and a node answers in another protocol, the run ends only when the nodes that this build can tell are enough to end the guest. Otherwise `stop --force` and `rm --force` name the protocol, and leave the run as it was.

**Cost.** Such a job needs its own build, or its old nodes must be stopped first.

**Test.** `tests/defects/released/forced-stop-misses-another-protocol`.
