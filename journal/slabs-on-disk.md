# A guest that does not fit in RAM

> **Later.** The file is no longer mapped, and its pages are checked: see [spill-checksums.md](spill-checksums.md).
> The memory beside the pool, which is only guessed at here, was traced in
> [memory-outside-the-budget.md](memory-outside-the-budget.md).

**The problem.** On eight or nine servers the full-size guest and its parity exceed the nodes' budgets. The pool could already overflow
to a mapped file after a loss, but such a guest was refused at the start.

**Refuse, or run?** A flag that must be given would make those very cases fail by default. No limit would turn a mistyped size into a
run that crawls. So a node may start with half of its budget on disk, which admits eight servers and refuses seven, and `--node-disk`
changes that. The half is a judgement.

**What goes to the file.** Frames never move, so it is whatever is touched last, be it guest memory or parity. Putting parity there first
was considered, and not measured: a parity page is written for every one of its stripe's pages, and inside the commit.

Left alone, slabs would take all of the RAM, and copies and undo, which are written all the time, would live in the file. The first
version kept slabs out of the last 3/16 of the pool. That could not work beside a cache that takes whatever is free: the cache would have pushed every
slab to disk. So the pool is divided: 13/16 for slabs and parity, 1/8 for copies and undo, and 1/16 left to the host for caching the file.

**What the capped runs found** (`scripts/measure-servers`, one run each, with a server's share being 1,024 MiB):

| Cap | Code | What happened |
|---|---|---|
| 1,024 | as first written | Eight nodes: three were killed for memory within 15 s, and the guest froze. |
| 1,424 | the same | Right, in 94 s. The largest node had 1,141 MiB, of which its pool was 920. |
| 1,152 | an epoch's undo at most 12 MiB, down from 30 | Right on 8, 9 and 10 nodes, in 212, 168 and 107 s. But on 8 and on 9 a second node was lost, one of them killed for memory, and on 9 the guest froze for a moment. One node read 11 GB from a file of 748 MiB. |
| 1,152 | and no reading around a fault | Eight nodes: one was killed for memory during the rebuild, and the guest froze. |
| 1,280 | the same | Right on 8, 9 and 10, with no second loss. The node read 1.4 GB. See `docs/scale.md`. |

The machine's disk reads 8 MiB around each fault, which a small cache throws away again. The file is now read a page at a time, and a parity page
is asked for when its delta arrives, so that the commit need not wait. The last two rows differ in their cap too, so they do not show how much that gained. Where the cache is ample it may
well cost time: the second row is the fastest.

**A wrong guess:** that the memory beside the pool was all one epoch's deltas. Smaller epochs did help while the guest first wrote its memory, but the peak later was
as high as before. It is on the heap, and not translated code. We suspect the lanes' buffers, when a cut returns a whole cache of written copies, but did not show it. It should be bounded and
counted against the budget, and is not.

**A node's needs** were read from `/proc` for 1 to 64 nodes: three descriptors for each peer and 15 more, 7 to 9 threads with one vCPU, 4 to 9 MiB, and 48 KiB for each vCPU.
