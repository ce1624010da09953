# The cost of protection: undo by the byte, and parity against a mirror

**Problem.** A home kept 4 KiB of undo for every page that an epoch changed, and the parity's holder another 4 KiB for its delta. A node
with a few MiB to spare therefore ended an epoch after some hundreds of first writes, and every cut takes all rights to write away. With the
vCPUs gathered, idba went through 10,000 epochs and 6.6 million misses, where it needs 0.1 million without protection.

## Undo

**Options.**

1. *By page,* as it was.
2. *By 64-byte line.* Deltas on the wire already were. A page with 200 scattered byte stores, as a Bloom filter's has, changes in 61 of its 64 lines,
   and its delta was 3,933 bytes. So lines were not built for undo: they would have saved nothing there.
3. *By byte.* A mask of lines, then of words, then of bytes. A line with more than 24 changed bytes is kept whole.

**Chosen: 3.** When a copy comes back, the home compares it with the frame and keeps the XOR. That is the undo, and it is also the delta for the parity,
so staging does not touch the page. The holder keeps it in the same form. Both lie in 64-byte cells in the pool's frames, so they count against
`--node-memory`, and a page that comes back a thousand times reuses its cells. A page that the home writes in place, or that changes almost
wholly, still gets a snapshot. Deltas travel in one message for each shard and holder.

For one page, from `cargo run --release -p spanvm-protection --example cost`, on a virtual machine with 8 AMD EPYC cores:

| Written | Undo | Bytes held | Bytes sent | Take back, ns | Stage | Receive | Commit | In all |
|---|---|---|---|---|---|---|---|---|
| one 8-byte store | by page | 8,192 | 74 | 731 | 1,480 | 357 | 739 | 3,307 |
| | by byte | 128 | 29 | 477 | 96 | 33 | 186 | 792 |
| 200 byte stores | by page | 8,192 | 3,933 | 637 | 2,212 | 1,414 | 659 | 4,922 |
| | by byte | 1,012 | 440 | 1,777 | 758 | 911 | 1,197 | 4,643 |
| the whole page | by page | 8,192 | 4,111 | 647 | 1,836 | 1,406 | 698 | 4,587 |
| | by byte | 8,576 | 4,180 | 1,230 | 1,746 | 760 | 1,183 | 4,919 |

Each row is the better of two runs, and the other was up to 1.8 times slower. The times leave out encryption and sockets, which follow the bytes sent.

**A wrong guess.** That doing without copies on the stack and an allocation for each page would make every case faster. Only sparse writes are. Picking out
bytes takes as long as it saves, and a whole page is 7% slower than it was. The gain is in memory and traffic, and through those in fewer cuts.

## Counting the room

A home must grant a write before it knows how much will change.

- *Reserve 4 KiB, and refund the rest when the page returns.* This is a strict bound, but a gathered node returns its pages only at the cut, so the refund
  comes too late to lengthen the epoch. Not built.
- *Charge what pages have lately cost.* **Chosen:** a quarter more than the last epoch's mean, and at least 256 bytes. The charge falls only while
  the room is what ends epochs, rises at once, and creeps back to 4 KiB when it is not needed. The bytes that are really taken are counted too, and also end
  an epoch. The cut comes at three quarters of the limit, where it was at half.

**What that gives up.** The room is now a forecast. A guest that turns from single bytes to whole pages can overdraw it 16 times over for an epoch, and
copies that a writer keeps across a cut are never refused. The pool takes the excess from the cache and then spills it to disk, so `--node-memory` holds
and a cut never waits. We have not measured such a turn on a real guest.

## On the assemblers

The short input, on 4 nodes with 2 cores each and 8 vCPUs, which gather by themselves; the same machine. `--node-memory` is three eighths of the guest's RAM plus
32 MiB. "By page" is commit `7e243b2`, and the rest are `33d8e8c`. The mirror is that with stripes forced to one slab, and with as much more
memory as its copies take, so that the same is left for the cache and for undo. **Single runs,** and the same job varies by 10% or more. All that finished
gave the same 31-mers as one node does.

| Job | Protection | Seconds | Epochs | Misses, millions | Pages lane, MiB | Bulk lane, MiB | Fullest pool, MiB |
|---|---|---|---|---|---|---|---|
| idba | none | 15.8 | 19 | 0.11 | 261 | 0 | 124 |
| | parity 3+1, by page | 97.6 | 10,064 | 6.61 | 33,379 | 1,066 | 124 |
| | parity 3+1, by byte | 21.4 | 173 | 0.15 | 1,237 | 288 | 124 |
| | mirror, by byte | 23.3 | 189 | 0.14 | 1,243 | 285 | 165 |
| minia | none | 19.5 | 34 | 0.36 | 995 | 0 | 305 |
| | parity 3+1, by page | 47.6 | 1,364 | 1.16 | 6,213 | 1,104 | 310 |
| | parity 3+1, by byte | 31.9 | 407 | 0.60 | 3,240 | 506 | 315 |
| | mirror, by byte | 34.6 | 640 | 0.59 | 2,898 | 592 | 440 |
| abyss | none | 25.1 | 37 | 0.36 | 931 | 0 | 357 |
| | parity 3+1, by page | stopped at 100, with the boot | | | | | |
| | parity 3+1, by byte | 36.2 | 758 | 0.55 | 3,295 | 675 | 360 |
| | mirror, by byte | 32.6 | 197 | 0.41 | 2,741 | 606 | 507 |

Protection cost 1.35, 1.64 and 1.44 times here, **above the bar of 1.25**. Most of its traffic is not parity. It is on the pages lane, where each cut returns
every written copy whole, because the writer has nothing to compare it with.

**Parity or a mirror.** A mirror is a stripe of one slab, and either way a home sends one delta to one holder. So we expected no difference in time or
traffic, and found none beyond the noise: 9% slower, 8% slower and 10% faster. A mirror takes all of the guest's RAM again, where parity takes a third of it
on four nodes and a ninth on ten. Its one advantage, that nothing is rebuilt after a loss, was not timed. **Kept:** parity, narrowing to a mirror where there is room.

**Not measured:** ten nodes. On these 8 cores abyss did not finish in 150 s, unprotected or by page.

**A bug found on the way,** by reading. A home gives back the frame of a page that is all zeros, and seeding finds pages by their frames. A page that was cleared in the
running epoch was skipped, though the epoch being staged still had its content, and the next delta would have spoilt the parity. Such a page now keeps its frame,
and a test fails without that.
