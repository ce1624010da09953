# A notice can be written over another writer's zeros, if they have its very length

**Ended** by the rule that output and input are [exact, or refused](../append-only.md). The rest describes the design before that.

**How it showed.** As in [true-zeros-after-a-remount](true-zeros-after-a-remount.md), but the zeros end where the notice would have, or with a page before that.

**Cause.** The file, its record and its mount are then byte for byte what [a loss of power](zeros-in-a-notice.md) leaves.

**Fix.** None is possible that mends both, since the next client sees the same in each. To leave the zeros, or to fail, would spoil every log
that lost power inside a notice, with no second writer at all.

**Test.** `tests/defects/job/true-zeros-of-a-notices-length`.
