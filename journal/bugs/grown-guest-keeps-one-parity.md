# A guest that had grown kept one parity

**Who found it.** A separate review of protection and membership.

**How it showed.** It began on three nodes without room for a second parity, and got none when three more joined.

**Cause.** The number of parities was fixed at the start, and nothing told a default from `--one-parity`.

**Fix.** Such a guest's shape says that it awaits a second parity. The first planned view with five members gives it one on disk. A snapshot keeps that, in a new variant of its manifest.
Starting every guest as if it had two was rejected: three nodes would pay for a third copy of each checkpoint, and a fifth of their room for undo.

**Test.** `tests/defects/protection/grown-guest-keeps-one-parity`, and `guest_that_grows_to_five_nodes_after_a_suspension_then_survives_two_losses`.

**Cost.** The protocol changes. An older snapshot does not say why it has one parity, so it keeps one.
