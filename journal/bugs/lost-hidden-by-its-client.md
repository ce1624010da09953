# The metrics of a cluster showed a lost guest as one that had ended

**How it showed.** In an audit of changed tests. The test of `spanvm_lost` had come to kill its client before the nodes. With the client alive, and `spanvm metrics --config`,
a guest whose nodes all died went from `frozen` to `stopped`, and `spanvm_lost` stayed 0, or was 1 for a second.

**Cause.** [A loss shows only once new nodes answer](refusals-raise-lost.md). The client then tells those at once that the guest is over, and a watcher took that for an orderly end.

**Fix.** The client also tells them whether the guest was lost, and they pass that on to watchers.

**Test.** `metrics_of_a_cluster_tell_a_lost_guest_from_one_that_ended`, with a client that waits and with one that attaches later.

**Cost.** A new protocol version.

A separate review found two more faults. A guest that was lost for good while some of its nodes lived counted as one that had ended, in `status` too. And an older node's `ended.json`
was passed over in silence. `client_waits_for_a_node_that_is_paused_and_ends_once_the_guest_is_lost_for_good` and `end_that_an_older_build_noted_is_still_known` show them.
