# `attach` can ask for a log to be cut, although nobody else has written to it

**Ended** by the rule that output and input are [exact, or refused](../append-only.md). The rest describes the design before that.

**How it showed.** On ext4 with `data=writeback`, as [old-blocks-fail-attach](old-blocks-fail-attach.md), which was the common case and is mended.

**Cause.** [The stamp](stale-blocks-in-log.md) that shows that nobody else has written can be taken only after a write, and the power can go before the ledger has it.
From reading, the file may also come back as it was after an earlier write, whose stamp the ledger no longer has.

**Fix.** None. `attach` cannot mend a cut inside a write without overwriting another writer's lines, since two histories leave the same evidence. Both were run, each with a real power cut.

1. The client is killed as its write returns, and the power goes. The log has 18 old bytes.
2. The client is killed as its write begins. Another writer appends those same 18 bytes and syncs them, and the power goes.

The logs were equal, and so were the ledgers' stamps, sizes and extents. In both, the file was last changed just after the ledger, and before the cut. The bytes must go in the first history, and must stay in the second.

**What was tried.** The file's size was made to stand in for the stamp. The script then passed, and in the second history `attach` overwrote the other writer's bytes with status 0. That is worse, so it was not kept.

Evidence that is made before the write cannot tell whether the write followed, and the power can go before any that is made after it. To own the place first, the client would have to
append a filler, which has the same doubt, or extend the file by `ftruncate` or `fallocate`, which can cut or cover a line that another writer has just appended.
A file that comes back as it was after an earlier write could be mended by a stamp for each write, which needs a new ledger and was not built.

**Test.** `tests/defects/job/power-cut-inside-a-write`.
