# Held output can stretch a slow guest's wait beyond five seconds

**This bug is open.**

**How it showed.** In [the outside check](seventh-check.md), on a machine with a load of 60 to 80. A spread guest waited 6.0 s around one loss, of which 1.4 s were the hold. Where a second node was
killed as soon as the guest was protected, one wait spanned both failovers, and took 5.3 to 5.9 s, although neither paused the output for more than 3.2. `churn` had 5.2 s, and `spilled`, which thrashes, 9.2.

**Cause.** It came with [the hold](bug-stdout-while-unprotected.md). That leaves 1.4 s to catch up, which is too little for a guest that was already slow before the fault. And output now comes
together with protection, so a second loss can follow it at once.

**Fix.** None yet. The hold stays, since the bug that it mends loses data. Slow links and loaded hosts already get 2.6 s to catch up. Left to try: the same for a guest whose vCPUs
stalled before the fault, and counting a second hold from the first pause.

**Test.** `tests/defects/stalls/stall-behind-held-output`, an expected failure.
