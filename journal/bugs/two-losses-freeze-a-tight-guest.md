# Two losses freeze a tight guest that was said to survive them

**This bug is open.** It was found by a separate review of plans, room and parities.

**How it showed.** A guest filled the RAM of eight nodes, their folders had 2 MiB free, and `survives` was 2. Two nodes were restarted. The guest froze in its rebuild,
so neither could join to give it the room back (P120, P168). On ten nodes Linux froze too.

**Cause.** From reading: `degrade_stripes` turns a second parity on disk into a slab, which needs frames that no view has counted or claimed.
`survives` does not count them either, and the logs cannot lend their blocks to the spill file.

**Fix.** None was tried.

**Test.** `tests/defects/protection/two-losses-freeze-a-tight-guest`, an expected failure.
