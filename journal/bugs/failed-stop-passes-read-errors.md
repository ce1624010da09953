# A `stop` that failed has read errors passed to the job

**Found by** a separate review of pipes, signals and containers.

**How it showed.** With no client, `stop` exited with 125 before the job had any signal. A shared file then changed, and a plain `attach` gave the job the error. It counted 0 lines of 1,000, with status 0.

**Cause.** `stop_as_client` calls `pass_read_errors` before it has become the client, and nothing takes that mark back.

**Fix.** The mark is made only once the client has opened the job and its streams, just before it signals the job.

**Cost.** None.

**Test.** `tests/defects/connectors/failed-stop-passes-read-errors`.
