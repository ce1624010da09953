# Where a file has no extended attributes, zeros can stay in the place of a notice

**This bug is open.**

**How it showed.** As in [zeros-in-a-notice](bug-zeros-in-a-notice.md), on a file system that keeps no such attributes, or for a notice that is too long for one.
The job's bytes are whole.

**Cause.** Nothing then names the notice's place.

**Fix.** The attribute was tried, and mends the other cases. Zeros that no record names cannot be told from those of another writer, which must stay.
The only other place for a record is the state folder, which may be what the notice says is hung or full.

**Test.** `tests/defects/job/zeros-without-attributes`, an expected failure.
