# A log kept old blocks after a failed write-back and a new mount

**How it showed.** As in [failed-write-back-beside-a-writer](failed-write-back-beside-a-writer.md), but the file system was mounted anew before
`attach`. That left the old blocks, appended all of the output, and exited 0.

**Cause.** The new mount has no warnings, and their absence was taken for proof that no write-back had failed.

**Fix.** It no longer is. Strange bytes in a place of the stream are another writer's only with one of these proofs, and otherwise `attach` fails and says where to cut the file.

1. Their sector had been synced. The ledger now keeps the file's size at its last sync.
2. The file ends inside the write that was to go there, and in the same page. A write grows a file only to its own end or a page's, so this one never reached them.
   For that the ledger keeps each write apart, where it used to join them. This holds on any file system and any kernel, but [not at the end of a page of the stream](old-blocks-inside-a-sendfile.md).
3. No loss of power can have left old blocks, by the mount or by the kind of file system. And their block had been synced, or no write-back can have left
   any: the file system is not ext4, or it has had no warning since before the write.

After a loss of power, an ext4 file mostly ends in the last block that was synced, or just at its end. So a write of less than a sector that begins a block is now synced at once.
These are the errors in power cuts under two flowing streams, with a script that adds a line after each.

| The line has | Without that sync | With it |
|---|---|---|
| 6 bytes | 2 in 398 | 0 in 400 |
| 70 bytes, which is more than a write | 39 in 361 | 3 in 397 |

Other ways were weighed. To sync each write would leave the same doubt about the one that is under way. `fallocate` does not help, since this ext4 marks a block as written
before it is. To make room first and fill it later would show zeros to `tail -f`.

**Test.** `tests/defects/job/old-blocks-after-a-remount`, [its relatives](old-blocks-in-other-logs.md), and in `client/tests/outlet.rs`
`short_write_that_begins_a_block_is_synced_at_once`, `another_writer_keeps_its_bytes_although_the_first_attach_got_nowhere` and `copy_of_the_folder_goes_on_beside_another_writer`.

**Cost.** The errors in the table are new: there ext4 was right, but that cannot be known. Nothing is lost by them. A client that attaches from a copy of the state folder
through a new mount of an ext4 fails likewise, if another writer's lines follow the last output that was synced.
A file is synced after every 19 writes of a stream, and up to once for each block of a slow one. On a loaded machine, 200 MiB to a file took 4.0 to 6.3 s, against 4.3 to 6.9 s before, in five runs each.
The ledger's last extent has made way for two sizes. An earlier ledger is read as before, unless it had all 20 in use, which is an error.
