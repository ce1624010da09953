# A file on stdout had old blocks in it after a loss of power

**How it showed.** On ext4 with `data=writeback,nodelalloc`, the client's machine lost power with output unsynced. `attach >>log`
exited 0. All of the output was in the file, but after a run of bytes that the disk had held before.

**Cause.** Such a file system can commit a file's size and blocks before their contents. [The repair](stdout-after-power-loss.md)
overwrote only zeros and the stream's own bytes, and took anything else for another writer's. A write-back that failed after the
client was killed could leave the same.

**Fix.** After each write the ledger takes a stamp of the file: its size and the time of its last change. Strange bytes in a place
of the stream are now judged by proof.

- If the file still has that stamp, nobody else has written to it, and they are overwritten.
- If their sector had been synced, or the file system orders its data (`client/src/outlet/ordering.rs`), they are another writer's.
- Otherwise `attach` fails, leaves them, and says at which byte to cut the file. The guest still has the output.

**Test.** `tests/defects/job/stale-blocks-in-log`, [its relative](stale-blocks-beside-a-writer.md), and
`old_blocks_are_overwritten_if_nobody_has_written_since`.

**Cost.** One `fstat` for each write, which was not measured. The stamp takes four bytes of the ledger that were zeros. On a file system
that is not known to order its data, such as NFS, `attach` fails where another writer did take the place of lost output.

A separate review found that this [failed after a mere kill](killed-client-beside-a-writer.md), and missed
[a failed write-back](failed-write-back-beside-a-writer.md).
[The account of the last such case](old-blocks-after-a-remount.md) has the rules as they are now.
