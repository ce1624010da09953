# A join takes the last parity

**Who found it.** A separate review of protection and membership.

**How it showed.** A guest ran on its last parity, and a node with a small folder joined. `survives` fell to 0 with no fault.

**Cause.** Three places in a plan dropped the spare parities: a second try at a move, a batch with no stripes, and every switch.

**Fix.** No plan lowers [the margin](../the-margin.md).

**Cost.** Such a joiner takes no slabs until new parity fits beside the old.

**Test.** `tests/defects/protection/join-takes-the-last-parity`, and `loss_and_join_keep_the_last_parity_however_little_room_there_is` in `membership`.
