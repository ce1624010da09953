# The second parity never leaves a dead disk

**Who found it.** A separate review of protection and membership.

**How it showed.** One disk of seven failed, and `survives` stayed 1 although six had room.

**Cause.** As for [a small joiner](joiner-costs-the-second-parity.md).

**Fix.** As in that account. A node whose claim has failed also reports no room until its disk answers, even in a view that asks nothing of it.

**Cost.** As in that account.

**Test.** `tests/defects/protection/parity-never-leaves-a-dead-disk`, and `second_parity_leaves_a_dead_disk` in `membership`.
