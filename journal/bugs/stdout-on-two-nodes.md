# Two nodes spoke unprotected

**Who found it.** The outside check, as a breach of P4.

**How it showed.** One of three nodes was lost, the guest answered, and the loss of a second took the state behind the answer.

**Cause.** Neither of two nodes has a majority, so the survivor could do nothing with the mirror that it held. The gate was therefore left open on two nodes.

**Fix.** [A pair outlives either member](../pairs.md), after `evict` and a new node. The gate has no exemption any more, and `survives` is 1 for a pair that is mirrored.

**Test.** In `tests/defects`: `cluster/stdout-on-two-nodes`, `cluster/split-pair-goes-on-once` and `protection/pair-without-room-speaks`. The first used to ask for an answer from one node alone, which P4 forbids.
The simulator requires a pair that has spoken to outlive either member. `exhaustive::pair` searches the partitions.

**Cost.** When three nodes become two, output waits for the mirror unless a parity was to spare. With no room for it, or a bad disk, output waits for a third node.
A client no longer calls the guest lost when one of two dies. To call a pair lost on a cluster takes a witness from both folders.
