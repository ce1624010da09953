# `attach` to a detached job is deaf behind a full pipe

It was found by a separate review of pipes, signals and containers.

**How it showed.** While the reader of `attach` took nothing, SIGTERM did not reach the job.

**Cause.** `detach::attach` looks for signals only between writes, and a write that is interrupted starts again.

**Fix.** A thread passes on the logs, and the main thread only heeds signals, as in any other client.

**Cost.** None.

**Test.** `tests/defects/results/attach-behind-a-full-pipe-is-deaf`.
