# Output leaves on the strength of a parity whose disk is known to have failed

**This is open.**

**Who found it.** A separate review of the clients' record found it.

**How it showed.** Five nodes kept the second parity in their folders. One was lost, and the disk of a replica failed before the failover. The client named that disk as failing, and output was held while a replica was filled.
Then the client said "the guest is protected again", and all held output left. A moment later it said that the second parity on that disk was given up, and `survives` was 0 until a repair had ended.
A node that was killed as soon as the output showed took the guest with it, in about two runs of three. In the others that parity was given up during the repair, and output waited. It breaks P4, P26 and P170.

**Cause.** From reading, and from the order of a node's log: the failed disk refuses its claim, so no new parity is made, and the guest runs on its last. `spare_parities` (`ledger/survival.rs`) counts that parity although its holder is in `bad_disks`.
The scrub finds the log unreadable, but [says nothing while the guest is unprotected](dead-parity-disk-goes-unnoticed.md) (`spill_scrub.rs`), and does not mark it as stuck either. So it speaks only once the gate has opened.

**Test.** `tests/defects/protection/dead-parity-opens-the-gate`.
