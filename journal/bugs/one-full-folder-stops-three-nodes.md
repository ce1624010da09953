# One full or hung folder stops a guest that is left with three nodes

A separate review of the fixes to room and the gate found it.

**How it showed.** On four nodes with default settings and one parity, one folder was full when another node was lost. The guest stopped, although the two other
folders each had room for it seven times over. So it did beside a frozen file system, until that was thawed. Before the gate waited for room, it ran on unprotected.
P140 says that such a folder costs only protection, and P54 that a hung disk turns no loss into a freeze.

**Cause.** From reading: `Striper::passing_over_full` [needs three members with room](one-full-folder-leaves-no-parity.md), so no parity is made, and the gate waits for it.

**Fix.** Two members with room are enough for one parity. Each mirrors the other's slabs, and they share the mirrors of the rest.

**Cost.** Each of the two then holds five sixths of the guest, in RAM or in its folder. The guest still waits if that does not fit.

**Test.** `tests/defects/protection/one-full-folder-stops-three-nodes`, and `one_full_or_hung_folder_among_three_costs_no_protection` in `membership`.
Two tests there had relied on one bad folder among three leaving no parity. They now have two, and assert what they did.
