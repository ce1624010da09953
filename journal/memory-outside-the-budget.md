# Memory outside the budget

`--node-memory` caps the pool, and nothing capped the rest. Under a control group's limit the host killed nodes, and in the main benchmark the
first node was about three times as large as its budget.

All figures are from one 8-core virtual machine that ran all ten nodes. Sizes are the kernel's `VmHWM`, read every 4 s. To see what was in them we
preloaded a sampling `malloc`, which wrote the live stacks, `mallinfo2` and `smaps` at each new peak.

## Where it was

**Linux:** `idba_ud` on 54 MB of reads, 20 vCPUs, a guest of 448M, and `--node-memory 88M`. The first node had the devices and the gathered vCPUs. At 346 MiB resident:

| | MiB |
|---|---|
| The pool | 88 |
| Translated code | 20 |
| In use in glibc's arenas | 91 |
| **Free** in the arenas, not all of it resident | 261 |
| Of what was in use, the threads' buffers for encoding a message | 52 |

The devices' checkpoint holds up to 8 MiB of pending disk writes. It was cloned at the cut, encoded, cloned for the local keeper, encoded again as a message, and copied
to the lane. Any worker may do that, and each kept its buffer for good. The rest was freed, but freeing a large block teaches glibc to keep such blocks in
the thread's arena. The second also held 16 MiB in which to receive a checkpoint whole.

**The toy,** `scripts/measure-servers 10 lose`, with a budget of 981M, was another matter. Its fullest node had about 100 MiB of TLBs, up to 64 MiB in the lanes'
backlogs and up to 30 MiB of tables for the cache. Little was free. We had suspected one cause for both.

## What changed

1. The data of a disk request is shared, and not copied, by the board, its clone at a cut and the disks' queue.
2. A checkpoint is encoded and sent in pieces of 32 KiB. A keeper puts it together in the memory of the checkpoint that the last commit replaced.
3. A thread keeps at most 1 MiB of its buffer for encoding.
4. A node fixes glibc's threshold for `mmap` at 256 KiB, and lets an arena keep 2 MiB free at its end. We [had turned that down](message-cost.md) for its page faults,
   but the copies that caused them are now gone.
5. A node that was given no `--node-memory` took all of the server's RAM as its budget, and its cache would have grown to that. It now leaves room.

| Peak resident size, in MiB | Before | With 1 to 3 | With 1 to 4 |
|---|---|---|---|
| Linux's first node, 30 s into the job | 383 | 255 | 218 |
| The same, over the whole job | 444 | | 287 and 278 |
| The toy's fullest node, beyond its budget | 235 | | 205 |

The whole job took 297 s before, and 291 and 278 s after, with contigs of the same total length. The toy took 50.0 s before and 47.7 s after, one run each.
With the sampling `malloc` the toy's figures were 227 and 219, so no gain is established there. The latency of a single miss was not measured again; the only new work
on its path is one comparison of a buffer's capacity.

## What is left

- **TLBs** are now the largest part. Those that are running may take an eighth of the budget, up to 2 GiB, and each may have 32,768 entries however small the budget is.
  A node with more vCPUs than cores has up to four for each core, so four times as much is possible. We left them, since [their size buys speed](shared-tlbs.md).
- **Backlogs** have no bound of their own. An epoch's deltas follow its room for undo, its seeds are at most 128 MiB, and a cut returns what was written. Staging a shard
  only when its lanes have credit would bound them. That changes when epochs commit, and was not tried.
- So the sum is smaller and better known, but **it is not enforced**, and it was not measured at full size.
