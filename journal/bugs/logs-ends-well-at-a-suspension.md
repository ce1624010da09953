# `logs --follow` succeeded at a suspension

**Found by** a separate review of the clients and connectors.

**How it showed.** It exited 0 with a part of the output when the guest was suspended.

**Cause.** It looked for just one stage at which a run has not ended.

**Fix.** It succeeds only if the run has ended.

**Cost.** None.

**Test.** `tests/defects/results/logs-ends-well-at-a-suspension`.
