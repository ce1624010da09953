# SIGTERM to its nodes ended a guest

**How it showed.** All three nodes of a guest got SIGTERM at once, and it was lost. So it was when one of two got it, or one of a guest that had no room for its parity.

**Cause.** A node that could not be drained left as if by a crash after 2.5 s, whether or not the guest could spare it, and whoever else was doing the same. It also left any guest that had been frozen for 6 s.

**Fix.** Such a node asks the log to *excuse* it. The log does so for one member at a time, and only for one that the guest can spare. A node that is not excused waits 10 s for another to join, and then has the
guest suspended. If that fails, or the guest was started without protection, it stays, and its log says why and that a second SIGTERM ends it. It leaves a frozen guest only if every member that the guest waits for is known to be dead.

**Test.** `tests/defects/cluster/sigterm-ends-unprotected-guest`, `sigterm-without-room` beside it, and `of_members_that_all_want_to_stop_only_one_that_can_be_spared_is_excused` in `membership`.

**Cost.** A new version of the protocol. To stop one node can suspend the guest, which then needs `spanvm resume`. A node that stays keeps a service manager waiting until its time limit.
