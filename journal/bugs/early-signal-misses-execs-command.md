# An early signal misses the command of `exec`

It was found by a separate review of pipes, signals and containers.

**How it showed.** `exec` exited with 143 at its first SIGTERM, and its command ran to the end: 5 to 10 of 80, with signals spread over the start.

**Cause.** `exec` leaves at a signal that comes before the record of the start, although it has sent its request. It does not close its visit, so the guest notices only after minutes. A command outlives a second signal too.

**Fix.** The request and the first signal race for one flag. If the signal wins, the request is never sent. Otherwise the signal waits for the record of the start. The runner also signals a command that has not yet made its group.

**Cost.** If the guest freezes just then, it takes a second signal to leave. A command still outlives a second signal that it ignores.

**Test.** `tests/defects/results/early-signal-misses-execs-command`.
