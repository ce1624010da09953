# An early signal misses the command of `exec`

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** `exec` exited with 143 at its first SIGTERM, and its command ran to the end: 5 to 10 of 80, with signals spread over the start.

**Cause.** `exec` leaves at a signal that comes before the record of the start, although it has sent its request. It does not close its visit, so the guest notices only after minutes. A command outlives a second signal too.

**Fix.** None was tried.

**Test.** `tests/defects/results/early-signal-misses-execs-command`, an expected failure.
