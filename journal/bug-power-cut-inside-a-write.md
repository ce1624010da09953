# `attach` can ask for a log to be cut, although nobody else has written to it

**This bug is open.** Nothing is lost, and the log is exact once it has been cut and `attach` run again.

**How it showed.** On ext4 with `data=writeback`, as [old-blocks-fail-attach](bug-old-blocks-fail-attach.md), which was the common case and is mended.

**Cause.** [The stamp](bug-stale-blocks-in-log.md) that shows that nobody else has written can be taken only after a write, and the power can go before the ledger has it.
From reading, the file may also come back as it was after an earlier write, whose stamp the ledger no longer has.

**Fix.** None was built for these two. The file's size alone could stand in for the stamp, but another writer's lines of just the lost length would then be overwritten with status 0, which is worse.
A stamp for each write would mend the second, and needs a new ledger.

**Test.** `tests/defects/job/power-cut-inside-a-write`, an expected failure.
