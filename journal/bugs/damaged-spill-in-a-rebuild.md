# A spill file that is overwritten during a rebuild loses the guest

**How it showed.** One node was killed, and another's whole spill file was overwritten at once. That node stopped during the rebuild, and the guest's memory was lost.

**Cause.** The damaged pages and the dead node are two losses, and a stripe has one parity.

**Tried.** A parity in the node's own RAM was built, and [mends up to 256 KiB in one place](little-damage-in-a-rebuild.md), or one page in each group of 1,024. Free frames, and pages that were in RAM when the file was damaged, need no more than that.
Two more ways here are closed: [a write-back that fails](failed-write-back-loses-pages.md), and [damage that lies unread](damaged-spill-then-one-loss.md). The script's damage is far beyond all three.

**Why one parity loses the rest.** A node spills only what does not fit, and stripes are then as wide as they may be. With up to ten nodes, a full stripe has a part on every node, and so each has lost one.

| The damaged page is | Could it be made again? |
|---|---|
| A slab's, in a stripe that has lost another slab | No. The parity is one equation, and there are two unknown pages. |
| A slab's, in a stripe that has lost its parity, or whose row has been rebuilt | No. Nothing else depends on it until the new parity is seeded. |
| The parity of a stripe that has lost a slab | No. It was the only trace of the lost page. |
| Untouched | It has no frame, and so cannot be damaged. |
| Cached on another node | The failover has dropped every copy, so only if the guest has used it since. |
| Itself a copy, undo, or new parity; or in a stripe that has lost nothing, as with over ten nodes | Yes, but see below. |

The node does stop for a page of the last two kinds, if its group cannot mend it. To save those from other nodes would not save the guest. Damage that defeats a group spans more than 64 pages, or strikes again and again,
and a file is mostly pages of the first three kinds, mixed with the rest in the order in which they came. One of those is enough. The host cannot tell whether the guest still needs a page, so it may not guess at one.

No code can mend the script's case within the room that there is. Its memory is as good as random, and after both faults the survivors hold fewer bytes than the guest had. That takes a second copy of each spilled page on another disk,
which a node does not have, or a second parity.

**Fix.** [A second parity](../second-parity.md). The node that stops is one of two losses, which [three or four nodes may not survive](half-cannot-go-on.md).

**Test.** `tests/defects/cluster/damaged-spill-in-a-rebuild`.
