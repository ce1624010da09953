# A spilled page that is found damaged during a rebuild loses the guest

**How it showed.** One node was killed, and another's spill file was overwritten at once. That node stopped during the rebuild. The guest read none of the damage, but its memory was lost.

**Cause.** The damaged page and the dead node's page of the same stripe are two losses, and a stripe has one parity.

**Tried.** Two ways to it are closed: [a write-back that fails](bug-failed-write-back-loses-pages.md), and [damage that lies unread](bug-damaged-spill-then-one-loss.md) for longer than a pass of the scrub.
To keep the node alive would not bring the bytes back. That takes a second copy of each spilled page on another disk, or a second parity, [which does not fit](bug-stdout-on-two-nodes.md). Neither was built.

**Test.** `tests/defects/cluster/damaged-spill-in-a-rebuild`, which is expected to fail.
