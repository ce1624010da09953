# One dead disk costs a tight guest its second parity

**This bug is open.** It was found by a separate review of plans, room and parities.

**How it showed.** A guest all but filled the RAM of ten nodes, and one disk died. `survives` stayed 1, with no detail, although nine folders were nearly empty (P172).
An eleventh node did not help. One loss then left no parity at all.

**Cause.** From reading: `has_frames` in `Striper::second_holders` wants an even share of the first parity, and a slab more, to fit on every member.
One with no room in its folder fails that, so no member gets a second parity.

**Fix.** None was tried.

**Test.** `tests/defects/protection/one-bad-disk-costs-the-second-parity`, an expected failure.
