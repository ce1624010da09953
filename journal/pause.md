# Where the pause went

The [third check](third-check.md) found the five seconds kept with no slack: 4.97 s under the k-mer counter. The [storm](storm.md) had gone from 2.2 to 4 s, and a
crash cost an assembly 12 s. Detection is 1.6 s of each. This entry is about the rest.

**How it was looked for.** With `SPANVM_LOG=debug` a node now logs each commit: how long the epoch was, how long it took, its seeds, and the instructions and misses so far.
A throwaway script merged ten nodes' logs with the times of a fault and of the guest's lines. All runs were on one noisy 8-core machine, of which the host stole about a tenth. In
*pinned* runs the script gave the node with the vCPUs three cores to itself, as the benchmark does, and the other nine shared five. In *crowded* runs all shared all.

## Seven causes

| What the logs showed | Cause | Cure |
|---|---|---|
| Seven vCPUs were heard 0.4 s after the view, and the eighth 2 s after it, just as much later as work had been undone. | The guest's clock ran on through the detection. So Linux saw the task that was running at the commit use the CPU for 2 s, and kept it waiting as long. | The clock goes back to the commit. |
| The guest stood for 0.7 s with no miss, just before the new node joined. | It had stopped for the planned view, and then waited out an epoch that was long for the sake of a busy writer. | A guest that has stopped is cut at once. |
| Two more views came before the first line did. | Each empties every cache, and the line needs hundreds of misses in a row. | The *respite*: no planned view for a while. |
| 81 misses in 150 ms, and commits of 250 ms. | The sweep that rebuilds lost pages keeps 64 in flight on each heir, and a miss queues behind them. | No sweep in its first second. |
| In the storm, epochs in which the guest ran next to no instructions. | Seeding ran before the guest, in epochs that followed each other with no gap. Its quota grew to 15,000 pages in a second, and would grow even in epochs that sent none. | No seeds in that second. The quota grows only if it is used. |
| After every view the vCPUs were spread, gathered, and soon spread again for a trial. | Steering began from nothing. | The first tally says that gathering had won. |
| After the loss of another node, the vCPUs wandered from node to node, through five views. | Nine nodes were too few for a hub by the rule for a new cluster, so the hub took all of the new parity. Parity was then made again, twice. | A hub stays while the rest have room at all, and a small gain in their room earns no views. Three views are left. |

Two smaller changes went in with these, and were not measured apart. An epoch that output waits for lasts at most an eighth of its view's age. And a tick that is held
back for short waits in the kernel is at most 200 ms late, not a second, since a task that has woken may get its turn only at a tick.

**Why the clock may go back.** Nothing outside has seen a time after the last commit. Each node notes its clock when every node's marker for an epoch has come, which is no earlier
than any time that the epoch can have seen, and a new view starts from that. The price is that the guest's date falls about two seconds behind with each loss, as it does in a freeze.

**The respite's price** is that protection returns a second later. Not built: a window for the sweep that follows the delay it causes, which would also help
after that second. Putting the sweep on the bulk lane would not, where it is the nodes' cores that are short.

## Figures

Seconds from a silent fault. Each is one fault, and a new node was added as soon as the old one was dropped.

| | Before | After |
|---|---|---|
| The counter, whole genome, crowded: until input is echoed, hub lost | 3.25 here; up to 4.97 in the third check, on the short input | 1.76, 2.26, 2.37, 2.41 |
| The same, pinned | not run | 1.94, 1.96, 2.05, 2.44 |
| The same, another node lost: crowded, pinned | 1.88 | 1.97, 2.24 |
| The storm, shrunk to 6 GB, with 16 nodes and 2,048 vCPUs on the 8 cores | 4.41 | 2.33, 2.54, 2.78, 2.99 |
| `zombies --seed 1614141411` beside 32 busy loops, worst of four faults | 3.06 | 2.32 |

The storm at its full size was not run again, so its commit of 1.5 s was not seen to go. Nor did the 6.1 s of `zombies` come back, on either code; its cause is not known.

The new scenario `thrashing` runs the counter beside the witness, and so waits for *every* vCPU. It found the clock, after all the other cures were in:

| Worst of three faults | Seed 1 | Seed 2 | Seed 3, on two cores |
|---|---|---|---|
| The clock runs on | 3.53 | 3.72 | 4.37 |
| The clock goes back | 2.11 | 2.30 | 3.36 |

Then it **failed, with 5.06 s** (seed 7003), beside another scenario, while the host was stealing nearly half of the time. Planned views then waited only one second, and two of them came when two of eight vCPUs had
been heard. They now wait for three. That seed then took 2.21 s, but the host had calmed down, so this does not show the cure to be enough.

## What a crash costs an assembly

abyss on the short input, pinned, in seconds:

| | No fault | Hub lost | Another node lost |
|---|---|---|---|
| Before, one run each | 26.8 | not run | 41.3 |
| After | 24.5, 27.1, 29.2 | 27.2, 27.4, 27.5 | 28.9, 33.2, 34.8 |

In the last column the script forgot to keep the new node off the hub's cores, so it is somewhat high. The logs of one such run account for 5 s: 2.2 undone, 0.8 to warm the cache,
1.1 for the two views of the join, and the rest while parity is made. These runs came before planned views waited for three seconds, which may add one to the loss of a hub.

**On the whole genome the cost was not established.** The host took up to 46% of the time, and runs with no fault ranged from 66 to 104 s for abyss and from 53 to 105 s for minia. With the hub lost they took 64 and 63 s, and
with another node lost 64 to 127 s and 64 to 150 s. All twelve finished, though their contigs were not judged, and the eight faults were echoed within 2.4 s. The next thing to try is to keep the hub's copies through a planned view.

## Two alarms that were not failovers

**A guest that is out of memory is silent by itself.** abyss in 512 MiB, with no fault at all, printed nothing for 13.2 s on ten nodes. Meanwhile it ran 1,000 to 2,000 million
instructions a second with next to no misses, and over a hundred epochs committed. On one unprotected node the longest silences were 0.1 and 6.5 s. **On QEMU they were 1.6, 3.2 and 19.5 s,** on a loaded
machine. The guess that Linux was rereading its programs looks wrong, though: on QEMU it took only 73 to 101 major faults.

**idba that is kept spread is slow, not stuck.** It counted the k-mers of 500 reads in 17 s, and of 1,500 in 56 s. With four losses on the way those took 50 s, and gave the same count. At that rate
the 120,000 reads of the short input need over an hour, and the check allowed 400 s.

## Not cured

**Linux that may not be gathered, on 3 ms links, does not keep the promise.** `SPANVM_NO_GATHER=1 spanvm-verify linux --seed 465245181` fails as it did: 18.7 s before these changes and 9.7 s
after them, on slow links *with no loss*. Its losses on quick links take 2.0 to 2.8 s. A miss takes 6 ms there, and a line about a second, under a mutex that its last holder takes again before a waiter has woken.
A profile of such a guest has the timer's tick and the load balancer on top; it had not finished booting after 300 s. [Gathering](gathering.md) is the cure for that, and the switch forbids it.
Without the switch the same seed passes, with 0.37 s on the slow links and 2.94 s after a loss on them.

**abyss in 896 MiB on the whole genome,** which is about its peak, was twice silent for 4.4 and 5.0 s in its first seconds, before any fault. It was running at full speed for most of that. This may be the same as with 512 MiB, but was not shown to be.

**Wrong guesses.** That any held tick could be limited to 200 ms: the spread run above then took 23.6 s, so long waits hold it for a second again. That the hub's loss was the dear one: the hub has no slabs, so nothing is rebuilt, and it is the cheap one.
