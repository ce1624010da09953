# `attach` can ask for a log to be cut, although nobody else has written to it

**This bug is open.** Nothing is lost, and the log is exact once it has been cut and `attach` run again.

**How it showed.** The outside check's `old-blocks` cuts the power six times under flowing output, on ext4 with `data=writeback`. In three runs of seven, one `attach`
failed with 125, which breaks P75. One of the three runs from before [the last change to these rules](bug-old-blocks-after-a-remount.md) was among them.

**Cause.** From reading, [the stamp](bug-stale-blocks-in-log.md) that shows that nobody else has written can be taken only after a write, and the power went before the ledger had it.

**Fix.** None was built. The file's size alone could stand in for the stamp, but another writer's lines of just the lost length would then be overwritten with status 0, which is worse.

**Test.** `tests/defects/job/power-cut-inside-a-write`, an expected failure.
