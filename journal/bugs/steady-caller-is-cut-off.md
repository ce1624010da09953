# A slow caller is cut off at a job's end

A separate review of the clients and connectors found it.

**How it showed.** One that took 10 kB/s was reset after a minute, as having taken nothing. The status was 125.

**Cause.** From reading: the host's send buffer of 4 MB wakes the gateway only when a third is free, so the runner sees no progress. The client also has a fixed deadline.

**Fix.** The gateway tries to write what it owes four times a second, with no event. The client's minute begins anew whenever less is owed.

**Cost.** A wake-up every 250 ms while a caller is behind. A slow caller holds up the end of the job for as long as it goes on taking.

**Test.** `tests/defects/connectors/steady-caller-is-cut-off`.
