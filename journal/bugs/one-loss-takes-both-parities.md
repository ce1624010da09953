# One loss takes both parities

**Who found it.** A separate review of protection and membership.

**How it showed.** With one full folder, `survives` went from 2 to 0 at one loss, and a second loss ended the guest.

**Cause.** The failover dropped the spare parities if new ones fitted only without them. The claim for the new ones then failed.

**Fix.** Spare parity is dropped only if the guest is unprotected even with it. See [the margin](../the-margin.md).

**Cost.** Where new parity fits only in the place of the old, the guest stays on its last parity until there is more room.

**Test.** `tests/defects/protection/one-loss-takes-both-parities`, and `loss_and_join_keep_the_last_parity_however_little_room_there_is` in `membership`.
