# A full pipe on stderr makes the client deaf to signals

It was found by a separate review of pipes, signals and containers.

**How it showed.** With `2>&1` into a reader that took nothing, the client heeded no second SIGTERM and no SIGHUP. `stop --force` hung, and the guest ran on.

**Cause.** `Stopping::poll` explains the wait from the main thread, and `say` waits for room in the pipe.

**Fix.** Where signals are heeded and stderr is no file, messages go through a queue with a thread of its own. The speaker waits for a second at most. The exit waits for the queue, but only for 5 s after a signal.

**Cost.** A signalled client whose reader takes nothing exits without its last messages.

**Test.** `tests/defects/results/full-stderr-deafens-the-client`.
