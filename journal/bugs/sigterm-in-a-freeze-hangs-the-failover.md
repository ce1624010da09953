# A SIGTERM in a freeze hangs the failover

**Who found it.** A separate review of the operator's tools.

**How it showed.** Two of five nodes paused for longer than `--evict-after`, and a third got SIGTERM. The guest stayed `recovering` for ever.

**Cause.** The drain [took a vote](sigterm-after-two-losses-loses-the-guest.md). The two woke, helped to commit their own eviction, and left two voters of four.

**Fix.** As in that account.

**Cost.** None that is known.

**Test.** `tests/defects/protection/sigterm-in-a-freeze-hangs-the-failover`.
