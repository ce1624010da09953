# Before Linux 6.8, `attach` can ask for a sound log to be cut

**Ended** by the rule that output and input are [exact, or refused](../append-only.md). The rest describes the design before that.

**How it showed.** As in [killed-client-beside-a-writer](killed-client-beside-a-writer.md), on a kernel that does not number its mounts.

**Cause.** Each client must then take the mount for a new one.

**Fix.** [A file that ends inside a write](old-blocks-after-a-remount.md) needs no such number, which mends the case of a short line. So does a place in a
sector that was synced. If another writer has added more than the write that was never made, only the mount tells, or, on a file system that orders its data,
[the copy of the write that was under way](line-that-begins-alike.md). The older kind of number is
used again by the next mount, so to trust it would let old blocks pass with status 0, which is worse.

**Test.** `tests/defects/job/killed-client-on-an-old-kernel`.
