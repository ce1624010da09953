# One loss beside a failed disk lets output leave unprotected

A separate review of a record against the promises found it.

**How it showed.** Six nodes kept the second parity in their folders. One was lost, and the disk of another failed. Output went on for seconds while `survives` was 0, although the other folders had room, and the repair was made there with nothing mended. That breaks P4 and P170.

**Cause.** From reading: one refused claim gives up all new stripes (`ledger/claims.rs`). The gate takes any uncovered slab for beyond repair, and leaves out the stripes of the planned view that repairs it (`ledger/survival.rs`). So it is open until that repair is over.

**Fix.** The gate [no longer opens for want of room](gate-opens-without-room.md).

**Cost.** As in that account.

**Test.** `tests/defects/protection/failed-disk-opens-the-gate`.
