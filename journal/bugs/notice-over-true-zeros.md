# A notice was written over another writer's zeros

**How it showed.** A separate review killed a client as it entered the write of a notice. Another writer then appended zeros to the log, and the next client wrote the notice over them.

**Cause.** [The notice's record](zeros-in-a-notice.md) named a place that the notice never took, and any zeros there passed for a loss of power.

**Fix.** The record names the file's mount too. Under the same mount no power was lost, so nothing is written. Where the mount is another, or before Linux 6.8, [the length of the zeros](true-zeros-after-a-remount.md) decides.

**Test.** `tests/defects/job/notice-over-true-zeros`.

**Cost.** One system call for each notice that goes to a file.
