# One full or hung folder stops a guest that is left with three nodes

**This bug is open.** A separate review of the fixes to room and the gate found it.

**How it showed.** On four nodes with default settings and one parity, one folder was full when another node was lost. The guest stopped, although the two other
folders each had room for it seven times over. So it did beside a frozen file system, until that was thawed. Before the gate waited for room, it ran on unprotected.
P140 says that such a folder costs only protection, and P54 that a hung disk turns no loss into a freeze.

**Cause.** From reading: `Striper::passing_over_full` [needs three members with room](one-full-folder-leaves-no-parity.md), so no parity is made, and the gate waits for it.

**Fix.** None was tried. The two others could mirror every slab, as a pair does. Mending the folder or adding a node lets the guest go on.

**Test.** `tests/defects/protection/one-full-folder-stops-three-nodes`, an expected failure.
