# Two losses freeze a tight guest that was said to survive them

**Who found it.** A separate review of plans, room and parities.

**How it showed.** A guest filled the RAM of eight nodes, their folders had 2 MiB free, and `survives` was 2. Two nodes were restarted. The guest froze in its rebuild,
so neither could join to give it the room back (P120, P168). On ten nodes Linux froze too.

**Cause.** From reading: `degrade_stripes` turns a second parity on disk into a slab, which needs frames that no view has counted or claimed.
`survives` does not count them either, and the logs cannot lend their blocks to the spill file.

**Fix.** A log has three times its parity's size reserved, and the slab needs it once. So where a claim lacks room, logs that are becoming slabs
[give theirs back](../giving-room-back.md), as they are read.

**Test.** `tests/defects/protection/two-losses-freeze-a-tight-guest`.

**Cost.** On such a disk the rebuild may wait for blocks to move. Another writer on that disk can take the room first, and the guest then waits for the disk as before.
