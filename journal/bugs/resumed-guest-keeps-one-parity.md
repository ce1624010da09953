# A resumed guest never gets its second parity back

**This bug is open.** It was found by a separate review of plans, room and parities.

**How it showed.** A loss on small folders left one parity. The guest was suspended, the disks were cleared, and it was resumed. `survives` stayed 1, with no detail (P171).
If the disks are cleared under the running guest, it returns to 2.

**Cause.** From reading: `Ledger::after_suspension` starts with `is_cramped` unset, and asks for a plan only if some slab has no stripe. So no report of room leads to one.

**Fix.** None was tried.

**Test.** `tests/defects/protection/resumed-guest-keeps-one-parity`, an expected failure.
