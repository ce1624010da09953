# After a new mount, a notice can be written over another writer's zeros

**This bug is open.**

**How it showed.** As in [notice-over-true-zeros](bug-notice-over-true-zeros.md), but the log is reached through another mount.

**Cause.** The file and its attribute are then just as [a loss of power](bug-zeros-in-a-notice.md) leaves them.

**Fix.** None is possible that mends both. The other way round leaves zeros in a log with no second writer at all, which is the likelier case.

**Test.** `tests/defects/job/true-zeros-after-a-remount`, an expected failure.
