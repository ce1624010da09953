# After a new mount, a notice was written over another writer's zeros

**How it showed.** As in [notice-over-true-zeros](notice-over-true-zeros.md), but the log was reached through another mount.

**Cause.** Any zeros in the notice's place passed for [a loss of power](zeros-in-a-notice.md).

**Fix.** The zeros that a loss of power leaves end with the notice, or with a page of it. Those that end anywhere else are another writer's, and stay.
The same rule now repairs the first page of a notice whose rest another writer's line has replaced.
[Zeros of just that length](true-zeros-of-a-notices-length.md) are still overwritten.

**Test.** `tests/defects/job/true-zeros-after-a-remount`.

**Cost.** If the same loss of power also turns another program's next bytes into zeros, the whole run of zeros stays, as that program's would have anyway.
