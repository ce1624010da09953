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

## A bound for each

That left the sum smaller, but not bounded. TLBs and translated code had limits that nothing added up. Three uses had none.

**Backlogs.** We looked at three ways.

1. *Stage a shard only when its lanes have credit.* That bounds deltas and seeds, but not a cut: any message makes its shard return its written copies at once. Not built.
2. *Limit the copies that a node may write in an epoch.* That would shorten the gathered node's epochs, which is the main job's speed. Not built.
3. *Borrow from the pool.* Beyond an allowance, a lane's chunks are frames. They count against the budget, and go to the file as undo does. No protocol changes.

We chose 3. The hub's backlog peaked at 24, 48 and 48 MiB in the first 70 s of the three assemblers, so the allowance is at least 64 MiB, and they did not reach it.

**The cache's histories** took up to 128 bytes for each copy, and stop at 256 MiB now. **Packed copies** can be sixteen to a frame, each with about 110 bytes of tables. They stop at four for each page of the budget.

Adding up showed one more. With 384 vCPUs gathered on 48 cores, 192 TLBs with full windows would have taken 18 GiB. A node now has at most sixteen more TLBs than cores, which changes nothing for 20 vCPUs.

**Making it smaller mostly failed.** A node now gives its heap's free pages back every 3 s. The hub's peak beyond its budget, over the same 70 s on six shared cores, one run each:

| MiB | `idba_ud` | `minia` | `abyss-bloom-dbg` |
|---|---|---|---|
| Before | 141 | 148 | 165 |
| After | 119 | 148 | 156 |

The two builds differ in their translator too, and neither packed copies. With packing, `minia`'s was 127, and nothing spilled. What remains is in use: code, TLBs, and the backlog of a cut.

## What is left

- The bound is a worst case, and for a small node it is far above what was seen: 1.1 GiB for `idba_ud`'s hub, of which 864 MiB is windows that only heaps of 4 GiB can fill.
- The terms for tables, the program and the host are arithmetic and measurement. Nothing holds a node to them, and hash tables do not shrink within a view.
- Nothing was measured at full size.
