# A full pipe on stderr makes the client deaf to signals

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** With `2>&1` into a reader that took nothing, the client heeded no second SIGTERM and no SIGHUP. `stop --force` hung, and the guest ran on.

**Cause.** `Stopping::poll` explains the wait from the main thread, and `say` waits for room in the pipe.

**Fix.** None was tried.

**Test.** `tests/defects/results/full-stderr-deafens-the-client`, an expected failure.
