# A guest that had powered off could not be given a node

**Found by** a separate review of the changes to the core.

**How it showed.** A guest on two nodes powered off with no client, and the node without the devices died. `attach` waited, and `evict` said that the guest had ended. Its last output and its status never came. So it was with two of five.

**Cause.** A halt outranked a freeze in the node's account. But a new client needs a commit to claim the streams, and a `stopped` guest takes neither an eviction nor a joiner.

**Fix.** A guest that lacks a node says so, whether or not it has halted.

**Cost.** `stop --config` waits 15 s for such a guest, as for any that is frozen.

**Test.** `tests/defects/protection/halted-pair-refuses-evict`.
