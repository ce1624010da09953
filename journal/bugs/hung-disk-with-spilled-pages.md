# A loss beside a disk that hangs under spilled pages freezes the guest

**How it showed.** A node had pages in its spill file, its file system was frozen, and another node was killed. The guest stayed frozen until that file system answered, and then went on unharmed.

**Cause.** The rebuild needs what every other node holds, and part of that is on the hung disk. With one parity for each stripe, the dead node and those pages are two losses.

**Tried.** A [claim](spill-onto-a-hung-disk.md) keeps new parity off such a disk, but cannot bring back pages that are there already. If a worker touches the disk about 3 s or more before the loss, the node is given up first, and rebuilt.
Nothing but a second parity covers the rest. `status` [now names the node and the cause](status-blind-to-a-hung-disk.md).

**Why one parity must wait.** If the disk answers no read, the pages on it are out of reach, and each is needed for a dead node's page or has lost its parity, [as if they were damaged](damaged-spill-in-a-rebuild.md).
The [parity in RAM](little-damage-in-a-rebuild.md) is no help, since it needs the rest of a group from the same disk.
The script's frozen file system still answers reads, but that is not enough. A lost slab is rebuilt in the place of its parity, so each spilled page of that parity is changed and must be written, as must each that the guest changes.
The node's RAM is full, or it would not have spilled. To go on would break `--node-memory`, and to send those pages elsewhere takes a view, which cannot come during a rebuild. So it waits, and loses nothing.

A disk that [fails](spill-fails-in-a-rebuild.md) under spilled pages, or is [too full for a burst](full-disk-exceeds-node-memory.md), has its node wait in the same way.

**Fix.** [A second parity](../second-parity.md). The node that hangs falls silent, and is one of two losses. If it does so before the other has been dropped, the guest freezes until both are evicted.

**Test.** `tests/defects/stalls/hung-disk-with-spilled-pages`.

## Among four nodes (open)

With two parities, `stalls/hung-spill-among-four` passed in six runs of six: the first node is dropped before a worker touches the hung disk, and the second then fails over too.
A guest that writes to spilled pages would hang that worker sooner, and [half of the nodes cannot go on](half-cannot-go-on.md). With `--one-parity` the same script freezes.

**Tried, and not kept.** The pager stopped evicting from the moment that the disk froze, so that no worker wrote to it. The switch was set by hand, on all nodes. With one parity the guest then ran 12 s after the loss.
But the node on the hung disk grew from 70 to 85 MiB, where `--node-memory` was 48, in a guest that was idle. The other two, which then spilled nothing either, grew from 70 to 175 MiB.
Nothing bounds that but the file's size, so a real server would run out of RAM, which loses the guest where a freeze loses nothing. It also needs a disk that still answers reads.
