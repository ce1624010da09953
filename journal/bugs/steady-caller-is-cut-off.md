# A slow caller is cut off at a job's end

**This bug is open.** A separate review of the clients and connectors found it.

**How it showed.** One that took 10 kB/s was reset after a minute, as having taken nothing. The status was 125.

**Cause.** From reading: the host's send buffer of 4 MB wakes the gateway only when a third is free, so the runner sees no progress. The client also has a fixed deadline.

**Fix.** None was tried. Both should go by the bytes that the caller has acknowledged.

**Test.** `tests/defects/connectors/steady-caller-is-cut-off`, an expected failure.
