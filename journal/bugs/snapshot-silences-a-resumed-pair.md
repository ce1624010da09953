# Its own snapshot silences a guest that is resumed on two nodes

**This bug is open.** It was found by a separate review of the fixes to pairs and room.

**How it showed.** A guest of 512 MiB was suspended on three nodes with folders of 450 MiB, and resumed without one, as `docs/usage.md` allows. It showed nothing more.
The mirror needed 270 MiB in each folder, and would have fitted but for the snapshot's 255 MiB. The same pair speaks after a loss with no suspension, and so did this one
before [the gate applied to pairs](stdout-on-two-nodes.md). `status` asks for a node, and does not say that room would do.

**Cause.** From the logs and from reading: a snapshot frees its room once it is spent, and `spending.rs` asks for that only when the gate has released output or a write. The gate waits for that room.

**Fix.** None was built. The snapshot could be spent as soon as room is awaited. But it is all that protects this guest, and the mirror might not fit even then. So the wait stays, as the safer of the two.

**Test.** `tests/defects/protection/snapshot-silences-a-resumed-pair`, an expected failure.
