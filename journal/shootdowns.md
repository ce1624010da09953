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

Next we would keep one worker from staging and bulk reads while shootdowns are frequent, stage a few pages at a time, and let
fences through a shut gate. The pages that a cut returns also still share a lane with an acknowledgment's page.
