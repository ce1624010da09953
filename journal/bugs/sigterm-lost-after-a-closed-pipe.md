# SIGTERM never reaches a job whose reader has gone

It was found by a separate review of pipes, signals and containers.

**How it showed.** A job ignored SIGPIPE, and was to save its work on SIGTERM. That came 5 s after its reader had gone, and was never passed on. The job was killed with 137, and saved nothing.

**Cause.** `Stopping::begin`, `Job::stop` and `stop_command` each heed only the first signal, and that was SIGPIPE.

**Fix.** SIGPIPE no longer uses up the one signal that counts. The job stream has room for one order, in a stored format, so the next goes by a visit. It begins the grace anew.

**Cost.** That signal needs the guest's network, and is lost if the client is killed at once. An image must be built again.

**Test.** `tests/defects/results/sigterm-lost-after-a-closed-pipe`.
