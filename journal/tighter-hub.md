# A hub in tighter clusters

## The problem

Gathered, abyss loaded its filter about 20 times as fast on five large nodes as on ten of 384 MiB. [assemblers-on-chunks](assemblers-on-chunks.md) blamed the hub's cache.
That guess was wrong: **this shape has no hub.** The rule asks that the other members keep half of their room, and with a guest of 2,816 MiB they would not.
So the gathered node's cache is only what its own slabs leave. The homes' undo ended 10 to 20 epochs a second, and that node spent its time writing back 200,000 to 480,000 pages a second.

Memory is interleaved only where there is a hub. So that entry's run of abyss with chunks on ten nodes had no interleaving, and says little of chunks.

## What each change gained

Single runs of abyss on *E. coli*, with three cores for the gathered node and one for each of the other nine, on a shared host.

| Change | Result |
|---|---|
| None | Loads at 100 to 200 MIPS |
| Interleaving, with no hub | 424 s for the job |
| A hub if the rest keep a quarter of their room, and interleaving | Loads at 2,000 to 2,700 MIPS |
| An undo room that grows, as well | Not needed |

Then hub and interleaving together, in single runs on a quiet machine, with ten nodes of three cores.

| Job | Before, in earlier runs | With both | QEMU |
|---|---|---|---|
| abyss | 546 s | The benchmark ended after 188 s, and **failed the run: one node spilled 28 MiB to disk** | 112 s |
| idba | 545 s, and over 560 | 584 s, with checked contigs; 211 MiB beyond the cap | 136 to 142 s, in earlier runs |

QEMU's contigs from abyss have 124 31-mers that are not in the genome, which is the count that spanvm's had in the run of 546 s.

## The choice

It is kept, though abyss still spills at times. 8ed1df83 removed it for that, and dcf5c164 brought it back.

We guessed that a home spilled, for want of room for undo. The homes had 170 MiB free: **it was the hub.** A cut writes back some 90 MB, the lanes keep that in the pool until it is acknowledged,
and a shard gave up only eight copies as it crossed. It now trims in step with what it has written.

| abyss, on a quiet machine | Seconds | Spilled |
|---|---|---|
| QEMU | 96, 111, 96 | |
| 1b5dc69c, in turn with the next | over 620, three times | |
| ed39d0d4, which trims so | 187, 192, 200 | 0, 0 and 2 MiB |
| 28462cbb, which also makes room for the next shards, and has chunks | 227 | 16 MiB |

So making room ahead is not shown to help, and it may trim too much on a node with many cores. Which node spilled in those two runs is not known.
A shard whose copies are all written cannot give up enough, because of its floor. Holding a shard back until the lanes have room would remove the cause, and was not built.

A separate review filled a guest of 1,152 MiB on ten nodes of 160, which has a hub only now. Every answer was right through losses, joins, a drain and a resume.
But two joins took 16 and 22 s and spilled 100 to 150 MiB, where one on the old build, with no loss before it, took 3 s and spilled nothing. That was not traced.
Of 491 plans none is newly refused, most with a new hub ask for more disk, and two on five nodes keep one parity after a loss where they kept two.

## Where idba's time goes

One run of 559 s on the shared host.

| Seconds | Phase | MIPS | Seen there |
|---|---|---|---|
| 0 to 92 | Counting | 2,200 to 3,200 | |
| 96 to 136, 321 to 345 | Refreshing | 190 | 9 epochs a second |
| 136 to 321 | Second pass | 450 | 750,000 lines and 20,000 pages written back a second |
| 361 to 401 | Walking the graph | 315 | |
| 425 to 547 | Aligning | 500 | 620,000 pages decompressed a second into temporary frames |

[Loads in place](packing.md#loads-in-place) speed the last of those. In the phases by the line, translated code has 11 to 33% of the hub's time, and no function over 4%.
Huge pages for the heap gained nothing: 593 s against 588, side by side.
