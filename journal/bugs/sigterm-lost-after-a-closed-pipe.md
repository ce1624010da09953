# SIGTERM never reaches a job whose reader has gone

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** A job ignored SIGPIPE, and was to save its work on SIGTERM. That came 5 s after its reader had gone, and was never passed on. The job was killed with 137, and saved nothing.

**Cause.** `Stopping::begin`, `Job::stop` and `stop_command` each heed only the first signal, and that was SIGPIPE.

**Fix.** None was tried.

**Test.** `tests/defects/results/sigterm-lost-after-a-closed-pipe`, an expected failure.
