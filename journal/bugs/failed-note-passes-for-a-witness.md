# A note that failed passed for proof that a snapshot was spent

**Who found it.** A separate review of the design, by reading.

**How it showed.** Two of a resumed guest's three servers were replaced before it had spoken, and the new ones could not write their notes. Output left all the same.
With the third folder lost and the state folder put back, nothing would have kept the two old folders from being resumed.

**Cause.** A member said that it had spent the snapshot once its folder had no current share, which an empty folder never has.

**Fix.** One that had no part in the snapshot says so only when its note is durable, and tries again every second.

**Cost.** In that case output waits until a note can be written.

**Test.** `tests/defects/stored/failed-note-passes-for-a-witness`, which failed before the fix.
