# `stop --force` leaves a cluster's job of another protocol running

**Found by** a separate review of upgrades.

**How it shows.** `CHANGELOG.md` says to add `--force` for a running job of another protocol. On a cluster that exits with 0, says that the nodes do not answer, and records the run as ended. The guest runs on and holds the nodes, and its own build's `exec --state` says that it has ended. With a `--disk` the status is 125, and the advice includes `rm --force`.

**Cause.** With `--force`, a node that refuses the protocol counts as silent. Every other command names the protocol.

**Still open.** It should refuse, and leave the run as it is, while members answer in another protocol. Until then, stop such a job with its own build.

**Test.** `tests/defects/released/forced-stop-misses-another-protocol`, which is expected to fail.
