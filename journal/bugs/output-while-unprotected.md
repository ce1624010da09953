# A write was confirmed while the guest was unprotected, and the next loss took it

**How it showed.** After one loss the guest confirmed a synced write that was on one node only. That node was then lost with its disk, and so was the write.

**Cause.** A change was done once one sealed copy had it.

**Fix.** A write now completes only on two sealed copies: see [write-confirmed-on-one-node](write-confirmed-on-one-node.md). Stdout and packets have [an account of their own](stdout-while-unprotected.md).

**Test.** `tests/defects/cluster/output-while-unprotected`.

**Cost.** See the same account.
