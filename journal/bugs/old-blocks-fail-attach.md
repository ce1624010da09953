# After a power cut, `attach` asked for a log to be cut although nobody else wrote to it

**How it showed.** In `old-blocks`, in [the seventh check](../seventh-check.md) and [the eighth](../eighth-check.md), which broke P75. Nothing was lost. At b9d9b6c,
`attach` failed after each of three cuts that left old blocks in the log, and at 36f64a8 after four cuts of six.

**Cause.** [The stamp](stale-blocks-in-log.md) that shows that nobody else has written was saved after each write, but not synced. And it was wiped before the ledger's sync
for the next write. So the ledger on the disk hardly ever had one while output was unsynced.

**Fix.** The stamp is no longer wiped, since a write spoils it by itself. Where the file system may show old blocks, it is synced.
[A cut inside a write](power-cut-inside-a-write.md) is still open.

**Test.** `tests/defects/job/old-blocks-fail-attach`, which really cuts the power of the log and the state folder, after a write and just before one.
`old-blocks` then held in nine runs of nine, in which 16 cuts left old blocks.

**Cost.** Where the log's file system is not known to order its data, as with `data=writeback`, NFS or an overlay, each write costs two syncs of the ledger, not one.
On a loaded machine, 200 MiB to such a file took 3.3 to 3.8 s, against 3.4 to 3.7 s before, in three runs each.
