# Where a file had no extended attributes, zeros stayed in the place of a notice

**How it showed.** As in [zeros-in-a-notice](zeros-in-a-notice.md), on a file system that keeps no such attributes, or for a notice that is too long for one.
The job's bytes were whole.

**Cause.** Nothing then named the notice's place.

**Fix.** Where the attribute is refused, the same record goes into the file's ledger in the state folder. A thread of its own puts it there, and the
notice waits a second for that at most, and only once if the folder hangs.

The ledger does not replace the attribute, which needs no state folder: that folder may be what the notice says is hung or full, and some commands have none.
A notice that has neither is still written, [with no record](notice-with-no-record.md).

**Test.** `tests/defects/job/zeros-without-attributes`.

**Cost.** On such a file system, one thread and one sync in the state folder for each notice. That was not measured.
