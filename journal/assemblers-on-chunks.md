# The assemblers on chunks

**The problem.** [Chunks](chunks.md) were right, and gained nothing from start to end. A timeline showed why: the vCPUs were gathered for most of idba's run,
and where they did run chunks they reached half of the prototype's speed.

**The choice,** [since reverted](refused-work.md). Chunks are on where there is a hub, and only for vCPUs that already fetch lines. Steering chooses between them and gathering, phase by phase, because neither wins everywhere.
With no hub they stay off: the counter's times below are too scattered to show a gain, and their TLBs slow a node of over 32 vCPUs. The full size has no hub.

## Two rules that hid the gain

A timeline of a whole run showed chunks doing idba's second pass in about 70 s, against 180 gathered. But its counting took 260 s, against 100, since it kept turning to chunks, at 300 to 1,200 MIPS,
where compressed pages do 2,500. Two rules could send it there: vCPUs that "wrote all over" turned to chunks in a trial, and a cache that decompressed much began to rent. cd51f49a deletes both. They were not timed apart.

| Seconds, on a quiet machine | QEMU | 1b5dc69c | 28462cbb, with chunks, [interleaving](tighter-hub.md) and [loads in place](packing.md#loads-in-place) |
|---|---|---|---|
| idba | 134 | over 620 | 478, 453 |
| minia | 90 | 131, 129 | 126, 132 |
| abyss | 96 | see [tighter-hub](tighter-hub.md) | 227, with a spill |

That is fewer than three runs each. On a shared host idba took 427 s, and 566 to 593 without chunks, on 12 cores.

**What it costs.** abyss took 187 to 200 s without chunks. One run of minia on the shared host took 210 s: a trial of spreading set its nodes renting, and it stayed in chunks for 55 s at a third of its gathered speed.
The counter, for which the first rule was made, has not been timed since. No test asserts that chunks ran in one view and were off in the next; a separate review read that, and found no state that survives.

The rest of this entry is from before those rules went.

## From start to end

Ten protected nodes of three cores and 20 vCPUs, on a machine that ran nothing else:
`spanvm-bench assemble --genome coli --figure vs-qemu --runs 1 --seed 1 --job JOB --guest-mib MIB`.

| Seconds, single runs | QEMU | 7e5a5e8, without chunks | 976f3ad1, with chunks | ed6f9b6e, with chunks and all of the changes below |
|---|---|---|---|---|
| idba, 768 MiB | 136 | not run | over 520, at 416 of some 434 G instructions | over 540, at 259 G |
| abyss, 2,816 MiB | 114 | 559 | over 520 | over 540, at 87 G |
| minia, 1,472 MiB | 94 | not run | 128 | not run |
| The counter, tight (`--figure kmers`) | 4.8 | 77 | 67, 46 | 155 |

Both builds with chunks were timed just before their commits were rebased. The last column does not compare with the others. Its host was busy: the machine's cores waited for it for 7 to 9% of the time. We also asked for metrics every few seconds, which
in that build ran a command in the guest. A chunk waits for the slowest of nine homes, so we suspect that a stolen core costs chunks far more than it costs gathered vCPUs. That is untested.

With chunks off again, these ran in turn on a quiet host, and nothing asked for metrics.

| Seconds, single runs | QEMU | 7e5a5e8 | 95051b9f | The same, with chunks |
|---|---|---|---|---|
| idba | 142 | 545 | **over 720,** at 329 G | over 540, at 405 G |
| abyss | not run | not run | 546 | not run |

abyss's contigs had 99.93% of the genome's 31-mers, and 124 others. [So have QEMU's](fifteenth-check.md#old-suspicions).

**So default settings had become slower for idba,** with 84 misses in a million instructions for 13. Four of steering's new rules for chunks applied without them too, which makes trials of spreading
longer and more frequent. They now need chunks. That build was at 430 of some 434 G when its limit of 560 s ended it, with 14 misses in a million. Its contigs were therefore not checked.

## The roofline

This host has about 2 MB of cache that a core can count on. A miss costs 150 to 250 ns, and a line from another core 60 to 240 ns.
A far line is touched in turn by runahead, its home, the reply, the real run, the vote and the commit. So the floor is a handful of host misses
for each line, and most of what gained removed one.

## What each change gained

Five nodes of three cores and ten vCPUs, from suspended guests, for six seconds in a phase, with spreading forced. These are single runs on a
shared host, in MIPS of all vCPUs. Differences under 15% are noise.

| Change | Where | Before | After |
|---|---|---|---|
| A home filters its holds instead of mapping them and applies a shard at a time; a vCPU's lines are compact | idba, second pass | 450 | 515 |
| A worker minds one vCPU through its waits | the same | 515 | 670 |
| All of those | abyss, loading | 345 | 700 |
| Guest memory is interleaved. One home had served 85% of the lines. | the same | 700 | about 1,100 |
| Holds are kept across a system call | abyss, records read a second | 2,500 to 5,000 | 8,000 to 10,000 |
| A worker that minds a vCPU takes no lease on polling | idba, walking the graph | 199 | 228 |
| Translated code finds a recent line without a search | idba, second pass | | within noise |

With dwelling, fetching the next line on a blocking miss and a runahead twice as deep as well, the second pass does about 980. Those three have no figure of their own.

## What failed

- **Taking the pages of a critical section.** abyss makes a system call for each record, inside its reader's lock, and each ended a chunk. Taking those pages whole,
  with a back-off, undid about as many instructions as it committed. It is in 6f03641e, and d5983447 removes it.
- **Dwelling, at first,** bought the pages of locks and shared counters. Atomic accesses no longer count, and a page that is dwelt on again at once stays far.
- **Lending harts** gained nothing beside chunks. Thin LTO with x86-64-v2 gained 3%, and was not kept.
- **Pricing a batch above a single miss** leaves idba's refreshing phase at 179 MIPS, with 54% of its lines fetched singly. With the deepest plan forced, it did 245.
- **Chunks for abyss's later phases** do 300 MIPS, far below gathering. Steering must leave them.
- **Making chunks the default before timing them** livelocked nodes with 32 vCPUs or more. TLBs share the bits of a set, which then named a hart's own as in its way.
  That is mended, but each fill still locks one chunk TLB for every 32 vCPUs: the test of 4,096 vCPUs took over 170 s for 32.
- **An undo room that grows with a home's free RAM.** Gathered, abyss loads at 120 MIPS on ten nodes and at 2,000 to 2,900 on five larger ones. A home's undo allowed 2,634 pages an epoch, of the
  6,300 that it writes, so that looked like the cause. With a room of 1/32 of the free RAM it did 130 to 200, on ten nodes of two cores, and was still fetching lines. With lines off, the nodes evicted 20,000 pages a second, so
  the hub's cache is the next suspect. It is in 45467595, and c823b9ea removes it.
- **Tuning in phases of six seconds on five nodes.** The gains were real there, and say little of ten nodes, where a batch is split twice as many ways and steering is free.

## What is left

- Ten nodes are bound by messages, at 750,000 a second. They did 870 to 1,170 MIPS in the second pass before the deeper runahead, which is hardly more than five.
- abyss loads by the line because its shape has no hub: see [tighter-hub](tighter-hub.md).
- The counter spends about 10 s before it reaches chunks.
- A pass, its rounds, the real run and the commit take turns, though a node has a core to spare. They could overlap.
- Runahead learns anew after each move of the vCPUs.
- `plan` does not count the tables of chunks, and the busiest node was 158 to 206 MiB beyond its cap, against a bar of 160.
