# One SIGTERM to a client that had been stopped cut the power

**How it showed.** A client was stopped for 17 s, and then sent SIGTERM. COMMAND was never told, and its results were not fetched.

**Cause.** The client took the time since it had last heard from the guest for the time that the guest had been frozen.

**Fix.** A `Stopwatch` counts only the time for which the process has been looking. When 15 s have passed on it, the client still asks the nodes before it cuts the power. `stop --config` uses the same watch.

**Test.** `tests/defects/job/stopped-client-cuts-power`, `pause_of_the_client_does_not_count_against_the_guest` and `a_pause_of_this_process_counts_as_one_step`.

**Cost.** Cutting the power of a frozen guest takes up to 3 s longer.
