# Staging on the spare core

**Problem.** [`scaling_efficiency`](fault-benchmark.md) was 0.71, against a bar of 0.8. Each node's two vCPUs change all 8,192 of their pages in every epoch, on three cores.

## Most of it is the host

We assumed that the figure was the cost of protection. So we ran ten *separate* guests of one node each, side by side, which share nothing but the host. A quiet machine of 32 cores, 4 s, one run each:

| | Millions of steps a second | Over ten times one node |
|---|---|---|
| one node, alone on the host | 33.0 | |
| ten separate guests of one node | 213 | **0.65** |
| one guest on ten nodes, unprotected | 219 | 0.66 |

On another such machine the unprotected guest got 0.76. Each step touches a random line of 32 MiB a node, and the host reports 32 MiB of last-level cache. We think that one node has most of that to itself and ten must
go to memory, but a virtual machine gave us no counters to confirm it. Either way, **on these hosts the bar is above what no protection and no messages at all would give**, and it would take ten real servers to measure what it means to.

## What protection did cost

A trace of every task over 60 µs showed that a dense page cost about 12 µs in all: comparing, sending, receiving and adding to the parity. That is 100 ms of each second on each node. All three workers dropped their vCPUs for it,
and the third core slept for the rest of the epoch.

Time that 20 vCPUs waited for a core, of 200 s; ten nodes on 32 cores, one run each. Unprotected it is about 2 s.

| Who stages | Waited | Millions of steps a second |
|---|---|---|
| every worker, before any vCPU | 14.3 s | 204 |
| a worker with a vCPU only if no other has done a piece since it last looked, which is after every slice | 17.4 s | (another machine) |
| it looks every 400,000 instructions, and leaves the lanes to the spare worker | 4.1 s | 202 |
| and a first write to a home page does not end the slice | 2.4 s | 202 |

The second row **was worse than doing nothing**. After a cut a vCPU's slices last a few microseconds, one for each first write, so it nearly always caught the spare worker between two pieces, and took one.

The last row is what we kept (`chores.rs`). The waits are gone, and **on that machine the total did not move**: it is 0.92 of the unprotected guest's either way. When vCPUs run more of the time each runs slower, as they would if memory were the limit.
A commit now takes 190 ms there, where it took 40 to 100, so a view's first three commits still get every worker.

It does pay where memory is not the limit. Four nodes with one vCPU and two cores each, on a machine of 8 cores, 32 MiB a vCPU, 6 s. Millions of steps:

| one node, times four | unprotected | before | chores on the spare core | and the lanes left to it |
|---|---|---|---|---|
| 346 | 298 | 183, 155 | 232 | 275, and 230 while traced |

The "before" is an older commit, so other work on the engine lies between too, and the later columns had the faster growth that is described below.

## Also changed

- **Pieces.** A shard is staged, and its parity updated, 32 KiB at a time. A commit used to do a shard's parity on whichever thread touched it first, for 0.4 ms. This is mostly for [shootdowns](shootdowns.md).
- **A long delta waits in a frame** at the parity's holder, where it was decoded and encoded again for each slab of the stripe. Not timed by itself.
- **A guest that has halted is cut at once.** Its last words used to wait for up to a second, for an epoch in which nothing ran.

## Tried and dropped

**A limit that grows in proportion,** to what would be staged in 400 ms and by up to four times. It reached epochs of a second within 0.3 to 0.5 s, where doubling took 1 s and could stall when a commit took over 167 ms. It was in the
runs above. Meanwhile the first limit had been lowered, and made to creep, for the sake of a failover's pause on slow links, and we did not want to risk a promise for a benchmark's first second.

**What is left** is the first touch of host memory. Undo, deltas and parity add over 100 MiB to a node in its first epochs, and on a fresh virtual machine one huge page took up to 66 ms, under a shard's lock.
None of this helps the main job's `protection_cost`, which is paid on the hub, for copies that go home at each cut.
