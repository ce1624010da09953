# Old blocks stayed in a log that had a heading, or lay under overlayfs

**How it showed.** As in [failed-write-back-beside-a-writer](failed-write-back-beside-a-writer.md), with `echo begun >log` before the run, or with the log under overlayfs.
`attach` left the old blocks and exited 0.

**Cause.** All that came before the stream's first unsynced byte was taken to be synced, although it may be another writer's. And an overlay has no warnings of its own.

**Fix.** The ledger keeps the size that the file had at its last sync. Under an overlay, a warning of any ext4 on the host counts.
[The whole rule](old-blocks-after-a-remount.md) has both.

**Test.** `tests/defects/job/old-blocks-in-other-logs`.

**Cost.** Under an overlay, a warning about another disk can make `attach` fail where another writer did take the place of unsynced output.
