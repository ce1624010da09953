# A node that came back after its guest was forgotten kept the cluster busy

**How it showed.** A node was cut off while its guest ended and another ran. When it came back, `run` was refused as busy, for good.

**Cause, fix and cost.** Those of [a node that comes back after a suspension](dropped-node-captures-idle-cluster.md). Here no folder has a record of the guest, so the node goes by its peers' new identities.

**Test.** `tests/defects/cluster/dropped-node-outlives-its-guest`.
