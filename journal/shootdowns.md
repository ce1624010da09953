# Shootdowns behind page traffic

## The benchmark

`spanvm-bench shootdown` has 384 vCPUs on 10 nodes of 3 cores. One vCPU of each node takes its turn to remap a page and shoot it
down. Every vCPU then reads through the mapping, and the old frame is poisoned. Under load, 16 vCPUs a node fill random pages of a
256 MiB table with noise as fast as they can, which also leaves no core idle.

Percentiles are by the guest's clock, since the host cannot time a tenth of a millisecond through a commit. The stall is the longest
silence that the host sees, under load. A quiet guest may be gathered on one node, where a fence takes 25 µs and no message; so the
figures here are with `--spread`, and `messages_per_node` always is.

## Before

Commit 5e3ddca, a quiet 32-core machine, 4 s a run, median of three. With so few shootdowns, the loaded p99 is the maximum.

| | quiet p99 | loaded median | loaded p99 | done under load | ratio (worst) |
|---|---|---|---|---|---|
| SBI | 333 µs | 512 µs | 12.8 ms | 41 | 42 (88) |
| interrupts | 5.6 ms | 91 ms | 145 ms | 21 | 24 (32) |

On 8 shared cores the ratios were 82 and 158, and a pause of 10 s stalled senders for 3.0 s (4.4 s).

The urgent lane was not the problem. A target that must acknowledge in memory has to *run*, and to *write*:

- it queued behind all staging, and behind the loaders;
- a target that was parked on a page took no interrupt until the page came;
- its stack and the acknowledgment were first writes of the epoch, which wait for the next one when the epoch is full;
- a commit updated all of a node's parity inside the handler of an urgent message;
- one poll could read 4 MiB before it looked at an urgent lane again, and one flush write as much.

We found these by reading the code and cured them together, so we cannot say what each was worth.

## The cures

A vCPU that has just been interrupted, or has interrupted or fenced others, is *hasty* for 4,000 instructions (`haste.rs`). It runs
before staging, and may use the eighth of an epoch's room that others may not. An interrupt rouses a vCPU from its wait for a page,
whose instruction has not begun anyway. Shards apply a commit one by one, as tasks or on first use. A poll or a flush leaves the
other lanes to the next call after 100 µs.

## After

Commit e083482, the same kind of machine, 5 s a run (the default is 20), median of three. Other work on the engine lies between too.

| | quiet p99 | loaded median | loaded p99 | done under load | ratio (worst) |
|---|---|---|---|---|---|
| SBI | 314 µs | 374 µs | 4.2 ms | 265 | 13 (14) |
| interrupts | 2.8 ms | 11.8 ms | 77 ms | 163 | 26 (32) |

The pages lanes carried 2.3 GB/s and the bulk lanes 0.4 GB/s. The ratio for interrupts is no better than before, because the quiet
time halved as well. `messages_per_node` is 2, as it was. With a node paused for a minute, the longest stall was 1.9 s and 2.0 s by
interrupts, and 1.7 s by SBI: one run each, most of it the 1.6 s of silence that a node is allowed.

**The bar of 2 is missed.** It needs all ten nodes to answer within half a millisecond 99 times in 100, with every core busy. A trace
of everything that took over a millisecond (3 nodes of 2 cores, a busy machine) showed what is left:

- a cut, with the gate shut: 17 of 54 took over 1 ms, 1.9 ms on average;
- staging one shard, under its lock: 637 times in 5 s;
- reading a batch of the bulk or the pages lane: 485 times;
- appending to a lane, and slices of vCPUs, up to 85 ms. We suspect the first touch of fresh host memory, and did not confirm it.

## A second round: the usher

We traced each leg of every fence, and for a slow one asked what the late node had been doing. Ten nodes on quiet machines of 32 cores, 8 s under load,
**one run each**, so a p99 is about the seventh worst sample. Each row adds to the one above it that is not indented. The quiet runs were in the same call.

| Design | SBI: median, p99 (µs) | Interrupts: median, p99 (ms) | Pages lanes, GB in the SBI run |
|---|---|---|---|
| *Quiet, first machine* | *142, 236* | *1.9, 2.8* | |
| Under load, with whole shards and four batches at a time | 284, 2,124 | | 28 |
| Small pieces: 32 KiB of staging, one batch of a lane | 278, 2,687 | 10.3, 21.5 | 26 |
| Messages about pages that hasty vCPUs want are never held | | 9.6, 22.7 | |
| &emsp;slices of a seventh, and 30 µs between looks at the lanes | 249, 1,139 | 10.9, 28.3 | 28 |
| *Quiet, second machine* | *140, 259* | *1.9, 2.5* | |
| No lock in waking a worker when none rests; pages travel packed | 300, 3,379 | | 21 |
| An usher | **193, 550** | 5.9, 23.3 | 15 |
| Nudges | | **5.2, 17.8** | |
| &emsp;no scouts | 174, 3,430 | 4.3, 20.5 | 9 |

**Making everything short did little.** A hop of a page takes 15 µs on a quiet node and took 60 to 130 on a busy one, and an interrupt's shootdown is a chain of dozens. No single task was to blame: a
message waits for a worker to look, and then behind the rest of that worker's batch. Shorter slices were deleted. The pieces stayed, since even an usher must wait for a shard's lock.

**The usher** (`usher.rs`) is one worker that listens only to the urgent lanes and runs only hasty vCPUs. It is on duty only on a node with more vCPUs than its three or more workers, which is busy, and which sees many interrupts or fences
from other nodes. It **costs the load over a quarter of its speed** while shootdowns never stop, so the lanes are that much less loaded too.

A page's messages cannot move to the urgent lane, since they must not overtake each other. So an empty *nudge* goes there, and the usher reads that one peer's pages lane. The second lane, with numbers to put the messages back in order, was not built.

**A first try hung.** It only forbade worker 0 all other tasks, and left it counted as searching, so we think that nobody woke the rest.

**Part of the tail is the host's scheduler.** Most slow fences had waited 3 to 5 ms for a seat's lock, which is held for a microsecond. We first blamed a lock that is taken under it, and removed that, to no effect. Then we recorded each thread's core:
two workers were on *one*, and the waiter's `sched_yield` gave the other a whole time slice. Holding each worker to its own core took the p99 from 640 to 272 µs, on 3 nodes of 2 cores. Workers now do that while there is an usher (`anchor.rs`), and
a wait for a lock yields eight times later.

Not built: acknowledging a fence without waiting for a running vCPU. It must stop using the old mapping first, and it already comes back within a few instructions. Nor a look at the urgent lanes from inside a batch, which the usher made needless.

The benchmark itself, with all of that, on a third machine. Median (worst) of three, 12 s by SBI and 6 s by interrupts:

| | quiet p99 | loaded median | loaded p99 | done under load | ratio (worst) |
|---|---|---|---|---|---|
| SBI | 218 µs | 176 µs | 1.1 ms | 1,663 | 5.2 (9.2) |
| interrupts | 2.5 ms | 5.1 ms | 31 ms | 466 | 11.8 (15.2) |

**The bar is still missed.** The pages lanes carried about 2 GB/s. The 550 µs above was a lucky run, and anchoring did not remove the tail on ten nodes as it had on three. We did not trace that run, so what is left of SBI's tail is unexplained.

**Where the rest goes.** By interrupts, the sender's 384 letters and each node's 38 vCPUs now go through one core, where a quiet node has three. And for about 20 ms after each cut, written copies flood the pages
lanes, and each vCPU's stack needs its first write again. That meets one shootdown in 80, so it is probably the p99. Next we would pace those copies, so that a pressing page is never behind more than a batch of them.

Without scouts the loaders filled four times as many pages, with fewer bytes on the lanes. So scouting is misjudged on this load, which we have not followed up.
