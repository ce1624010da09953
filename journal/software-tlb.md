# A TLB that is emptied from both ends

> **Later.** vCPUs now borrow their TLBs from a pool: see [shared-tlbs.md](shared-tlbs.md). The windows were
> [laid out anew](faster-translation.md).

## The problem

The guest ends entries by *virtual* address, with fences. Coherence ends them by *physical* page, once per transfer and
per vCPU, which we estimated at a thousand times or more per million instructions. Every epoch's cut write-protects
all of it. There can be 4,096 TLBs, yet an assembler's hash table wants each to be as large as possible.

## The choice

The alternatives were weighed by argument; only the chosen design was built.

- **Two tables in series**, virtual to physical and physical to frame, make forgetting trivial, but put two dependent
  loads on every access, the translator's too.
- **Scanning one table** on each transfer costs time in proportion to its size, which forbids a large one.
- **One table, with chains by physical page** (chosen). A hit reads one cache line. Forgetting a page walks one chain,
  which finds every alias, and leaves the translation, so the page's return costs one lookup and no walk.

Page tables' own frames are kept in the same table, under their physical addresses, so a walk rarely asks the bus and
needs no second way to be forgotten.

**Wide fences change a number.** Each of the eight most recent values of `satp` has an 11-bit number that is part of the
tag. A fence retires numbers, and the table is really emptied only when they run out. `sstatus.SUM` is not in the tag but
in how it is compared, so Linux's toggling it around each copy from user memory costs no refill.

**Superpages** are cached 4 KiB at a time, but a fence for one address must end them whole. A Bloom filter remembers
which superpages were seen, and a fence that hits it retires everything. The first version retired only the fence's
ASID. Reading it again showed that the filter would then never be emptied while two spaces stayed live, and would fill up.

**Write-protecting** walks a list of the entries written since the last cut, not the table.

**Size.** A table starts at 128 entries (9 KiB) and doubles, up to 16,384 (1 MiB, reaching 64 MiB), each time it has
evicted twice its size in live entries.

## Measurements

On a heavily loaded host (see `interpreter.md`), forgetting each of 135,168 pages in turn, most of them not in the TLB,
took 2 to 4 ns a page after the workloads with a small working set, and up to 37 ns after those that fill the table.

Counting k-mers ran at about 310 MIPS into 256 KiB, 50 to 80 into 32 MiB, and 25 into 512 MiB. The wrong guess was that
fitting the TLB would be enough: the 32 MiB table does fit. The likely cause is that each access then misses the host's
caches twice, for the entry and for the data, but that has not been confirmed with counters.

## What is left

- The table is direct-mapped. Growth cures most conflicts, but two hot pages that share a slot at full size walk on
  every alternation. Two directed tests met the small-table form of this by accident: they switched paging off and on
  around one code page, which then evicted itself.
- Beyond 64 MiB every random access walks, from the root. Entries for whole superpages would extend the reach, but frames
  are still lent 4 KiB at a time.

## What the translator changed

The sections above describe the first TLB. Translated code needed a shorter lookup and a longer reach.

- **Windows.** A tag that names the space and the privilege takes two more host instructions to compare. Now the table is looked at
  only on a miss, and accesses go through a window for each kind of privilege, which is emptied when the space changes. Spaces
  have 64-bit numbers, which never run out.
- **Superpages** are in an exact set. By calculation, the Bloom filter would have turned about one fence in seven into a full flush with
  200 superpages in use, and Linux fences after every page fault. A fence in a 2 MiB page now ends only its 512 entries.
- **Size.** Tables and windows grow fourfold, up to 524,288 entries, and a node's TLBs together up to an eighth of its memory or 2 GiB,
  though each may always have 16,384.

None of these was timed alone. [translator.md](translator.md) has what was.
