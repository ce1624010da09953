# The assemblers on chunks

**The problem.** [Chunks](chunks.md) were right, and gained nothing from start to end. A timeline showed why: the vCPUs were gathered for most of idba's run,
and where they did run chunks they reached half of the prototype's speed.

**The choice.** Chunks are the default. Steering still chooses between them and gathering, phase by phase, because neither wins everywhere.

## From start to end

Ten protected nodes of three cores and 20 vCPUs, on a machine that ran nothing else:
`spanvm-bench assemble --genome coli --figure vs-qemu --runs 1 --seed 1 --job JOB --guest-mib MIB`.

| Seconds | QEMU | 7e5a5e8, without chunks | Chunks, with the first three changes below |
|---|---|---|---|
| idba, 768 MiB | 136 | not run; a5f9634 took 553 to 664 | over 520 |
| abyss, 2,816 MiB | 114 | 559 | over 520 |
| minia, 1,472 MiB | 94 | not run | 128 |
| The counter, tight (`--figure kmers`) | 4.8 | 77 | 67, 46 |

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
- **Pricing a batch above a single miss** helps the graph walk, and costs idba's refreshing phase, which fell from 245 to 179 MIPS with 54% of its lines fetched singly.
- **Chunks for abyss's later phases** do 300 MIPS, far below gathering. Steering must leave them.
- **Making chunks the default livelocked nodes with 32 vCPUs or more,** until it was mended. The chunks' TLBs doubled the count, and a set of TLBs then named a hart's own as in its way.

## What is left

- Ten nodes are bound by messages, at 750,000 a second. They did 870 to 1,170 MIPS in the second pass before the deeper runahead, which is hardly more than five.
- Gathered, abyss loads at 120 MIPS, because a home's undo allows 2,634 pages an epoch and it writes 6,300. With ample undo it did 2,000 to 2,900.
- The counter spends about 10 s before it reaches chunks.
- A pass, its rounds, the real run and the commit take turns, though a node has a core to spare. They could overlap.
- Runahead learns anew after each move of the vCPUs.
- `plan` does not count the tables of chunks, and the busiest node was 158 to 206 MiB beyond its cap, against a bar of 160.
