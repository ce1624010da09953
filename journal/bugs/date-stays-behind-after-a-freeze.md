# The date stayed behind after a freeze

**Found by** a separate review, which worked as a new user would.

**How it showed.** After a freeze of 15 s the guest's date, and its results' times, stayed 13 s behind. Each loss added a little.

**Cause.** The real-time clock was guest time plus a constant, which only `resume` raised. And the runner took only a single leap of 2 s or more for one.

**Fix.** The devices add to the real-time clock whatever guest time has lost against their node's monotonic clock (`engine/src/date.rs`). Every node notes that lag at each cut, so one that takes the devices over
counts from the last that committed. Noting it at the commit was tried first, and lost a whole freeze that ended in a failover. The runner lets small leaps add up. No stored state changes.

**Not taken:** setting the date from the node's, as `resume` does. Nodes' dates need not agree, so a failover could throw it years ahead. The client could send its own, but need not be there.

**What stays.** A node that gets the devices before it has seen a commit does not count that one pause.

**Test.** `tests/defects/results/date-stays-behind-after-a-freeze`.
