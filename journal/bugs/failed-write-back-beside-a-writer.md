# A log kept old blocks after a failed write-back, and `attach` exited 0

**How it showed.** On ext4 with `nodelalloc,dioread_lock`, the disk refused unsynced output while there was no client. Another program took
the error and added a line. `attach` left the old blocks, appended the output, and exited 0.

**Cause.** The file system orders its data, so [strange bytes](stale-blocks-in-log.md) were taken for another writer's.

**Fix.** ext4 counts a warning for each failed write-back, which no program can take away. If it has any, `attach` fails and says where
to cut the file. A new mount forgets the count, and has [its own mend](old-blocks-after-a-remount.md).

**Test.** `tests/defects/job/failed-write-back-beside-a-writer`.

**Cost.** After a warning of any kind, `attach` fails where another writer did take the place of unsynced output.
