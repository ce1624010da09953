# The fault storm

> **Later.** Seeding and rebuilding now wait for a second after a failover: see [pause.md](pause.md).

`spanvm-bench storm`: 2,048 toy vCPUs on 16 nodes, and a victim that has written 20 GB and is still writing. In every run here the victim also led
the log and had the devices. Each row is **one run**, on a quiet 32-core machine with two cores a node, unless it says otherwise.

| Pages homed | Code | `pause_s` | `work_lost_s` | `fault_p99_ms` | All read, s | Protected again, s |
|---|---|---|---|---|---|---|
| elsewhere | before | 2.11 | 0.23 | 2.4 | 11.4 | 4.6 |
| elsewhere | after | 2.01 | 0.45 | 2.8 | 8.8 | 2.7 |
| on the victim | before | about 2.2 | | | about 20 | not within 63 |
| on the victim | midway | 4.45 | 0.54 | 17.8 | 18.4 | 47 |
| on the victim | after | 3.98 | 0.54 | 30.7 | 22.7 | 57 |
| on the victim, 9+1, cores shared | before | about 2.6 | | | about 32 | not within 114 |
| on the victim, 9+1, cores shared | midway | 2.20 | 0.39 | 72 | 24.3 | 39 |

No node was falsely evicted. Two runs timed out unprotected and so gave no figures; their pauses are worked out from the times of their lines.
Throughput was back to 90% after 13 to 28 s, except in the second row, where it was not within the 20 s that the benchmark waits.

**The storm was not the problem.** Requests merge at the heir, which asks for two pages a shard at a time, and that was enough before any cure.
**Protection was:** seeding was held to the limit on the guest's writes, which starts at 2,048 pages an epoch and grows only if the guest writes
that many. It now has a quota of its own, which grows while commits take under 200 ms. 57 s for 20 GB is still far from the link's speed.

**The pause got worse with the pages on the victim,** from about 2.2 s to 4 s. The new view was running about 1.6 s after the fault, as before. Then one
fault waited 1.36 s, and a line that was printed 2.4 s after the fault was not released for 1.5 s more. So an early epoch is slow to commit. Much else
changed between those commits, fetching ahead and this quota included, and the cause was not found.

**Wrong guess.** The midway pause was put down to a trial of gathering 2,048 vCPUs on two cores. Forbidding that saved half a second at most.

**Suspects that did not show.** Entering the view took under 15 ms on the node whose log was read, but no survivor had many copies then. Freeing
them, and the directory, did take time in proportion to memory, so it now happens a shard at a time beside the new view. That was not timed.

**Long waits during a rebuild.** Before, with shared cores, vCPU 0 printed 17 pulses in 77 s while the guest as a whole ran at full speed. There were
512 workers on 32 cores then. The run with four workers a node ended normally; see [sharing-a-host.md](sharing-a-host.md). Whether the waits in
[second-check.md](second-check.md) had that cause is not settled.

**The goal of a 1 s pause** cannot be met while a heartbeat may be a second late: see [failure-detection.md](failure-detection.md).

**How it is measured.** The benchmark types a byte just after it stops the victim, and the guest prints a line when every vCPU has heard of that and
checked one of the victim's pages. `work_lost_s` is the checkpoint's age at the fault, bounded from outside by the last pulse that had arrived.
What the survivors do until they notice is undone too, and `work_redone_s` includes it: 1.7 to 2.1 s. A fault's wait cannot be seen from outside,
so the guest times it, and the benchmark corrects for the rate of the guest's clock. With the pages on the victim, the other slabs of their
stripes are untouched, so rebuilding is cheaper than in a full guest.

## The slow commit, found

Three runs of each placement at `ce65923` **broke the promise**: with the pages on the victim, and the first node as the victim, the pause was 9.04 s. The other five took 1.85 to 2.20 s.

**Wrong guess.** That run was the first on a fresh machine, where the first touch of memory is slow, and filling took 94 s in place of 49. But the next fresh machine gave 2.68 s, and a second run on it 8.11 s.

The logs of commits showed the same in both. Commits took 0.25 s in the respite, and the next two took 7.0 and 2.0 s in one run, and 3.0 and 2.6 s in the other, for only 6,000 seeds. The guest ran on at 350,000 misses a second, and
a quarter of the cores were idle. So the pause was short only when its line happened to be printed before the respite ended.

A poll served its lanes in order of kind and then of peer, and left the rest to the next poll after 100 µs. That one began from the top again. So on a node that is flooded with requests, the first few page lanes
starved all the others, and the bulk lanes, with their seeds and markers, most of all. Now each poll also serves the one lane that has been put off most often, if that is four times or more.
Keeping the kernel's order would not do, since a lane that is refilled while it is served gets back in line before those that are put off.

| The first node dies, with the pages | `pause_s` | The slowest commit after it, s | The longest fault, s | `fault_p99_ms` |
|---|---|---|---|---|
| Before | 9.04, 2.68, 8.11 | not logged, 7.0, 3.0 | 3.9, 0.87, 2.7 | 61, 58, 55 |
| After | 2.86, 2.34, 2.31 | 1.4, 0.48, 1.2 | 0.48, 0.11, 0.57 | 23, 23, 23 |

**What is left.** The slowest commit is now the second with seeds, when their number jumps from 6,000 to about 23,000. A line that was printed just after its cut would have come 4.9 s after the fault, so a slower host has little slack.
We did not find out why the loss of the first node is so much harder than that of the eighth or the fifteenth, after which protection was back in 15 s, against 39 to 56.
