# Why a guest stood still while its protection was repaired

**The problem.** After the two mends of [starvation](starvation.md), a guest with 16 busy vCPUs and 1 GiB of data, on five nodes with round trips of 1 ms, still stalled for 5 to 10 s when the node with the devices
was killed twice. We had blamed the four planned views of a join. That was mostly wrong.

**How it was looked for.** A throwaway build logged every miss and device access of vCPU 0, and each vCPU's instructions at each cut. A script laid those beside the commits, the views, the moves and the checker's history.
All figures are from single runs on 32 cores that other work had loaded to between 70 and 170, so only large differences mean anything.

The stalls lay in the *repair*, which is the rebuilding and seeding between the views, and lasted as long as it did. Before a fault, vCPU 0 got through 15 to 100 misses and 50 to 160 million instructions in half a second.
During the repair it got through about 10 misses and under 0.1 million instructions, for ten seconds on end, and its commits took 0.3 to 0.6 s. A view cost about one second.

## Five causes

| What the logs showed | Cause | Cure |
|---|---|---|
| A device access took up to 90 ms while seeds were going out. | `--add-round-trip` held the frames of all lanes in one queue, and delivered them in the order of arrival. A miss thus waited behind thousands of seeds, where a real wire would have shared itself between the lanes. The new queues have no limit on bandwidth, so they flatter a narrow link. Each look at the queue also walked it, under a lock. | Each lane has a queue, and they are served as sockets are. No frame is held for less time than before. |
| With that mended, the guest still ran at a tenth of its speed or less. | The quota of seeds grows until a commit takes 350 ms, and the next epoch is cut at once. So repair never pauses, and nothing asked what that left for the guest. | When a vCPU is *stalled*, all nodes pause the repair for a second, and halve the quota. The planned view that follows waits a second too. |
| A stall of 5.7 s before any fault, with the vCPUs spread. | Steering keeps whichever placement retires more instructions. The busy loops of some vCPUs won the trial, while vCPU 0 retired 100,000 a second. Trials also ran in mid-repair, where a move takes seconds. | A vCPU that is stalled by contested pages gathers them, for 10 s or more. Spreading is not tried during a repair, or for 3 s after it. |
| Each join moved the vCPUs to the new node, away from the devices. | An empty node has the most room. But each interrupt is then a dozen round trips. | On a slow link the devices' node is preferred, unless another has more cores or twice the room. |
| Some views began with no working set, or did not know that the link was slow. | The list was given away once, so the second of two views in a row had none. And a node forgot what a list had told it, if that came right behind the vCPUs. | A list is kept for 5 s after it is handed over, and the order no longer matters. |

**What stalled means.** Each vCPU adds up its waits for pages and devices, and takes off 4 µs for each instruction, and the time in which it had nothing to do. So the sum grows only below 250,000 instructions a second. The
markers' tallies carry the largest. At 0.2 s it pauses the repair, and at 0.4 s of contested pages it gathers the vCPUs.

| Option for the repair | |
|---|---|
| Aim at shorter commits. | It would slow every repair, and most of all in a large cluster, whose commits are long anyway. It leaves the sweep of lost pages as it is. Not built. |
| Fewer views, or copies that outlive a view. | That saves about a second for each view, out of ten. Not built. |
| **Pause for a second when a vCPU is stalled, in at most half of the time.** | Chosen. It measures the harm itself, whether the cores or the links are short. A guest that is not stalled pays nothing. |

The price is that a guest which stays stalled is unprotected for twice as long, or somewhat more. That was not measured at full size, and nor was the effect on the assemblers.

## Figures

The checker's longest stall, or its pause if that was longer, in seconds. More than 5 fails. The first three columns ran side by side, six clusters at once, at a load of 130 to 170.

| Scenario and seed | Before | All but the first cure | All cures | All cures, three at once, at a load of 90 to 110 | The same, under `nice -n -10` |
|---|---|---|---|---|---|
| `starved-four-cores` 2 | **11.8** | 3.7 | **8.0** | 3.1 | |
| 3 | **7.6** | **5.8** | 4.0 | 4.6 | 2.6 |
| 4 | **14.1** | **8.2** | **5.3** | 3.2 | |
| 7 | **8.3** | **5.3** | **7.1** | 3.0 | 2.2 |
| 9 | **6.2** | 4.3 | 3.4 | 2.6 | 2.2 |
| `starved-crowd` 3 | **9.1** | 4.8 | 4.8 | 2.8 | |

At the load of the fourth column, all four shapes also passed with seed 12, within 3.3 s. The old code had failed eight runs of ten at loads of 70 to 100, with up to 18 s. With the first cure alone, two runs of four failed, with 5.5 and 6.6 s.

**What is the host's doing.** Under `nice -n -10` the old code passed too, with 3.0 and 2.8 s for seeds 7 and 9. So the causes above take a host that is short of cores to become a broken promise. About 1.7 s of each figure is
the time in which a loss is noticed.

## Not cured

At four or five times the host's cores, half of the runs still fail. So did one of three clusters that shared four cores with each other and with other work. There the guest is slow with no repair going on: that stall began 2 s before the first kill,
and a miss took tens of milliseconds. A new view's prefetch of written pages also overruns the first epochs' limit of 512 pages a home, so that up to 2,000 requests wait for a cut.

**Wrong guesses.** That a working set could be dropped 2 s after it was handed over: it then ran out while a loss was being noticed, and that view had none, and paused for 5.3 s. That each node could time its pauses by its own
clock: they drifted apart, and some node was always seeding. They are now counted in the tallies.

## Old and new on two cores

Each of the five starvation scenarios ran once with seed 2, with all its nodes held to two cores of an otherwise quiet machine. With 32 cores, `96c488d` passes them all.

| Longest stall, s | `starvation` | `starved-one-core` | `starved-crowd` | `starved-four-cores` | `starved-narrow` |
|---|---|---|---|---|---|
| `96c488d` | **5.6** | **5.5** | **12.3** | **8.5** | **11.3** |
| `ea3f322` | 2.6 | 2.5 | 2.6 | 3.8 | 3.2 |
