# A generation that missed a note still passed for an original

**Found by** a separate review of the design.

**How it showed.** By reading. If a note failed, the file kept an older generation, and could vouch for a backup.

**Cause.** The error was dropped, since an older generation is still true. That the run has got no further is not.

**Fix.** A note that fails sets the file's time of modification back, so that it counts as a copy until a note succeeds.

**Cost.** None. On a file system that takes no change at all, the file stays as it was.

**Test.** `file_that_has_missed_a_note_no_longer_passes_for_an_original`.
