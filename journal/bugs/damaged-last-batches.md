# A guest could resume from redo logs that its disk was ahead of

**How it showed.** It was found by reading. All logs sync a commit, a write to the guest's disk follows, and the power fails before a later commit records that mark. If a log's last batch is then damaged, the guest goes
back one commit, and meets a disk from its future.

**Cause.** Damage at a log's end looks like a write that was never synced. The client notes each mark before it passes output on, but a disk changes without the client.

**Fix.** Each change carries the mark that released it. Every copy puts that in the header of its checksums, which is synced with the change's intent and so before its data. A recovery takes the newest such mark as its floor:
one log that ends before it counts as missing, and more are refused. [The options](../lapsing-logs.md#choices) are in the journal.

**Test.** `tests/defects/power/damaged-last-batches` cuts the end off every log.

**Cost.** No sync, and a few bytes in a sector that was written anyway. Older headers have zeros there, which is no mark.
