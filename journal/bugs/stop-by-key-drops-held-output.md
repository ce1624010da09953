# `stop --config` discarded output that nobody had read

**Found by** a separate review of the clients and connectors.

**How it showed.** A job with no client printed its answer and ended. `stop --config` freed the nodes, which had the only copy, and exited 0.

**Cause.** `stop` waited only for the disks to be synced. Output is on no disk.

**Fix.** The node says how much of stdout and stderr it holds. If there is any, `stop` ends the job, leaves the guest, and exits with 125.

**Cost.** An operator needs the owner's `attach`, or `--force`. A node's account of its backlog has one more field.

**Test.** `tests/defects/results/stop-by-key-drops-held-output`.

**Left.** A guest that stays frozen is still freed, with whatever it holds.
