# Mending a block spent the snapshot

**Found by** a separate review of the operator's tools.

**How it showed.** A byte of one replica went bad in a snapshot. After `resume` and a loss of power before any output, the snapshot was called stale, and the guest was lost.

**Cause.** A mend was a write like any other, and a write to a copy spends the share beside it.

**Fix.** Until a node has been ordered to make an edit, its mends go through `Storage::mend`, which spends nothing. After that they spend as before, since the blocks of
another copy may bring an edit that has failed on this one.

**Cost.** None.

**Test.** `tests/defects/stored/mend-spends-the-snapshot`.
