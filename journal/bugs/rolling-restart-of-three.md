# Restarting three nodes one after the other lost the guest

**How it showed.** One of three nodes got SIGTERM, left as if by a crash, and was started again. A second later the next one got SIGTERM. It left at once, and the guest was lost.

**Cause.** A loss is noticed after 1.6 s, so the second node still took the guest to be protected. And after the failover it would have left too, since two members
cannot be protected, though the third was asking to come back.

**Fix.** A node that cannot be drained leaves only when it has had no reason to wait for 2.5 s. A node that asks to join an unprotected guest is such a reason.

**Test.** `tests/defects/cluster/rolling-restart-of-three`.

**Cost.** Such a node stops 2.5 s later.

Nodes that are told at the same moment, or that nobody comes to replace, have [their own account](sigterm-ends-unprotected-guest.md).
