# Output left on the strength of a parity whose disk was known to have failed

**Found by** a separate review of the clients' record.

**How it showed.** One of five nodes was lost, and the disk of a replica failed before the failover. Output was held while a replica was filled, and then left. A moment later the second parity on that disk was given up.
A node that was killed as soon as the output showed took the guest with it, in four runs of five.

**Cause.** The gate counted a slab's last parity although its holder's disk was known to be bad. The scrub [says nothing while the guest is unprotected](dead-parity-disk-goes-unnoticed.md), so it spoke only once the gate had opened.

**Fix.** Where a slab has only a second parity left, that does not count if it lies on a bad disk. `survives` and the gate share that rule. A failover still tries to read it.

**Cost.** A loss beside a bad disk can hold output for the whole repair, even if that disk is only full or slow. Where that takes over five seconds, safety wins.

**Test.** `tests/defects/protection/dead-parity-opens-the-gate`.
