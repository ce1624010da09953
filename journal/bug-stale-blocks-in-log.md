# A file on stdout had old blocks in it after a loss of power

**This bug is still open.**

**How it showed.** On ext4 with `data=writeback,nodelalloc`, the client's machine lost power with output unsynced. `attach >>log`
exited 0. All of the output was in the file, but after a run of bytes that the disk had held before.

**Cause.** Such a file system can commit a file's size and blocks before their contents. [The repair](bug-stdout-after-power-loss.md)
overwrites only zeros and the stream's own bytes, and takes anything else for another writer's. A write-back that fails after the
client was killed can leave the same. With its default options, ext4 left zeros in every test.

**Fix.** None. The file looks just as one that lost its end and to which a script then added its own lines, and those must not be
overwritten. Keep such a log on a file system that orders its data.

**Test.** `tests/defects/job/stale-blocks-in-log`, which is expected to fail.
