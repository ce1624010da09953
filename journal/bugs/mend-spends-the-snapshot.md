# Mending a block spent the snapshot

**Found by** a separate review of the operator's tools.

**How it showed.** After a resume, the scrub mended one block. After a loss of power, the snapshot was called stale, although nothing had left the guest.

**Cause.** Every write to a copy spent the share beside it.

**Fix.** Only the announcement of a change of the guest's does.

**Cost.** None.

**Test.** `tests/defects/stored/mend-spends-the-snapshot`.
