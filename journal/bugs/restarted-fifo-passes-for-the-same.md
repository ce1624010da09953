# A named pipe that was started again passes for the same

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** A hangup ended a client and the writer of its named pipe, which sets the capacity to 1 MiB. Both were started again. The job read 300 lines of an input of 200, with status 0.

**Cause.** `stdin::Source` tells that a named pipe was closed only by the loss of its capacity, and the new writer had set that again.

**Fix.** None was tried.

**Test.** `tests/defects/results/restarted-fifo-passes-for-the-same`, an expected failure.
