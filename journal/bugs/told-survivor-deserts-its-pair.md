# The last of a pair left, although it held all of the guest

**Found by** a separate review of the changes to the core.

**How it showed.** One of two nodes got SIGTERM, and stayed, since no snapshot fitted. The other crashed and was started again. The first then left, and the guest was lost while `survives` had been 1.

**Cause.** A node leaves a guest that cannot be saved once all others are resigned, and a dead member counted as resigned. That dates from when a pair could outlive no loss.

**Fix.** In a pair, only the other's own word counts.

**Cost.** If the other is killed outright in a shutdown, this one stays until its second SIGTERM.

**Test.** `tests/defects/protection/told-survivor-deserts-its-pair`.
