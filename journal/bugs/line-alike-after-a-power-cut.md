# After a loss of power, `attach` can leave out the start of a line

**Ended** by the rule that output and input are [exact, or refused](../append-only.md). The rest describes the design before that.

**How it showed.** As in [line-that-begins-alike](line-that-begins-alike.md), but the write had been made, and the log then lost it. The log had `retry` and `sult 1`, and `attach` exited 0.
A mere kill does the same where strange bytes may be old blocks: on an ext4 that has had errors, and before Linux 6.8 on a file system that is not known to order its data.

**Cause.** Whatever matches the stream in one of its places counts as written, and the copy of the last write does not outlive the power.

**Fix.** None. A log that was cut after `re`, and to which `try` was added, is the same file with the same ledger. A log can be cut anywhere, as `attach` itself may ask for.
To trust a match only up to the end of a page would repeat up to 4 KiB in each such case.

**Test.** `tests/defects/job/line-alike-after-a-power-cut`.
