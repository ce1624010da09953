# One dead disk costs a tight guest its second parity

**Who found it.** A separate review of plans, room and parities.

**How it showed.** A guest all but filled the RAM of ten nodes, and one disk died. `survives` stayed 1, with no detail, although nine folders were nearly empty (P172).
An eleventh node did not help. One loss then left no parity at all.

**Cause.** From reading: `has_frames` in `Striper::second_holders` wants an even share of the first parity, and a slab more, to fit on every member.
One with no room in its folder fails that, so no member gets a second parity.

**Fix.** Where a plan ends with fewer parities than the guest should have, one more is tried. It passes over the members with no room for a share of new parity, and makes
stripes narrower by their number. It is taken only if it fits and every slab gains, so plans still come to an end.

**Test.** `tests/defects/protection/one-bad-disk-costs-the-second-parity`.

**Cost.** Narrower stripes have more parity, for which the other members may spill.
