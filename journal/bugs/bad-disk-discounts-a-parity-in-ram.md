# A bad disk held output, although its node's parity was in RAM

**Found by** a separate review of the last fixes.

**How it showed.** Five nodes kept both parities in RAM. One's disk had failed, its replica had been made anew, and `survives` was 2. Another node died, on links of 300 Mbit/s.
Output waited for the whole repair, at least 13 s in three runs of three, and `survives` was 0. With a sound disk, or before [this fix](dead-parity-opens-the-gate.md), it waited for under 3 s.
A second node that was killed in that repair did not cost the guest.

**Cause,** as read. `spare_parities_off` in `ledger/survival.rs` leaves out every second parity whose holder has a bad disk. It does not ask whether that parity is kept in the folders.

**Fix.** None yet.

**Test.** `tests/defects/stalls/bad-disk-discounts-a-parity-in-ram`.
