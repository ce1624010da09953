# `attach` can repeat one write to a log that was appended to

**Ended** by the rule that output and input are [exact, or refused](../append-only.md). The rest describes the design before that.

**How it showed.** A client was killed inside a write with `>>`, and the log was moved away before `attach`, which exited 0. It also happens if another program appends at the very moment of that write: once in 200 kills,
beside a writer that added a word every millisecond, and 17 times in 100 beside one that never paused.

**Cause.** `sendfile` refuses such a file, so the write leaves no record of itself. [The next client reads it back](line-that-begins-alike.md), and finds nothing in its place.

**Fix.** None. To record the write first would turn the repeat into a loss, and to write without `O_APPEND` would overwrite other programs' lines.

**Test.** `tests/defects/job/rotated-log-repeats-a-write`.
