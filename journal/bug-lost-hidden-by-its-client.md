# The metrics of a cluster showed a lost guest as one that had ended

**How it showed.** In an audit of changed tests. The test of `spanvm_lost` had come to kill its client before the nodes. With the client alive, and `spanvm metrics --config`,
a guest whose nodes all died went from `frozen` to `stopped`, and `spanvm_lost` stayed 0, or was 1 for a second.

**Cause.** [A loss shows only once new nodes answer](bug-refusals-raise-lost.md). The client then tells those at once that the guest is over, and a watcher took that for an orderly end.

**Fix.** The client also tells them whether the guest was lost, and they pass that on to watchers.

**Test.** `metrics_of_a_cluster_tell_a_lost_guest_from_one_that_ended`, with a client that waits and with one that attaches later.

**Cost.** A new protocol version. An older node's `ended.json` is not read, so after an upgrade a node does not know which guest it last saw end.
