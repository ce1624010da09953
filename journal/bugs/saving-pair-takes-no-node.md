# A pair that loses a member in a suspension takes no new node

**Who found it.** It was found by a separate review of the fixes to pairs and room.

**How it showed.** One of two nodes died while they saved the guest. `evict` exited with 0, and `status` said to add a node, but a new node stayed idle.
The guest could neither run nor be saved, although `survives` had been 1. It breaks P4 and [the rule for a pair](../pairs.md). SIGTERM to either member begins such a suspension too.

**Cause.** From reading: `Ledger::abandon` leaves the suspension at `Saving`, and every later step of it is void. `lookout::takes_joiners` is false in that state, so nobody applies.
Only the failover would put it back to `Asked`, and that needs an applicant.

**Fix.** Giving up the other member puts the suspension back, as a failover does. Nor does the survivor leave when a new node takes the other's address meanwhile.

**Cost.** None.

**Test.** `tests/defects/cluster/saving-pair-takes-no-node`, and `saving-pair-outlasts-a-restart` beside it.
