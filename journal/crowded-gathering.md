# Gathering over a hundred vCPUs for each core

**The problem.** No node offered to gather more than 48 vCPUs for each of its cores. So 384 vCPUs on nodes of three cores booted spread, with the kernel fighting for its pages, at a tenth of the speed.

All runs here are `spanvm-bench scale --part full-size` on four nodes of a shared machine. **The full size, which takes 30 cores and 80 GB, was not run.**

**With no bound at all,** 256 vCPUs with 48 GiB on nodes of two cores booted in 8.7 s and filled 3 GiB in 18. Spread, they booted in 29 s, and had not filled it 29 s later.
But a repair suffered. Parity is made by the epoch, and the crowded node's epochs took 0.3 to 0.4 s where spread ones took 0.1. With 384 vCPUs and 1 GiB written, protection took 28 s to come back.
Steering makes no trial in a repair, so the guest also ran at under a third of its speed for all that time.

**So a repair keeps the old bound,** and a failover goes on spread, as it did. Each node drops the offers from the same summed tally, so no message changed.

| Nodes of one core, 16 GiB, with 1 GiB filled | Boot, s | Fill, s | Pause, s | Back at work, s |
|---|---|---|---|---|
| 128 vCPUs, `a5f9634` | 15.5 | 20.6 | 3.2, 3.2 | 17.6, 17.3 |
| 128 vCPUs, now | 5.1, 5.6, 5.8, 6.9 | 10.6, 8.3, 10.4, 11.9 | 4.3, 4.1, 3.7, 3.3, 4.7 | 6.6, 5.7, 12.0, 9.6, 8.8 |
| 256 vCPUs, with a bound of 256 | 8.3 | 14.5 | **5.5** | 10.1 |

The last row is why the bound is 128.
The later rows also have the cheaper [first touch](first-touch.md).

**Where such a pause goes.** We traced 128 busy vCPUs through a loss, with one parity. After the silence there were two parts.

1. For a second, a repair that output waited for had the nodes' only cores. One node served about 300 misses in 0.8 s, and ran 100,000 instructions.
2. The guest then took up to 2.4 s to hear from every vCPU. Those that were warm kept the cores full, so a miss took 4 ms, and a cold vCPU has hundreds in a row.

| Tried | Pause, s |
|---|---|
| Nothing, with a silence of 1.6 s | 5.0, 4.5 |
| No hold on the output, and so a second of grace | 5.3, 5.2, 4.0, 4.2 |
| A silence of 0.4 s | 2.5, 3.3 |
| That, and slices of 16,000 instructions for three seconds | 5.5, 3.3 |
| Two parities, so that no repair is waited for | 4.5, 4.1 |

The shorter slices were not kept. In the last run a node was missed after 0.43 s, but the guest froze only at 1.5 s; we did not find why. It then took 2.4 s, as before. The first two rows had 16 GiB and their folders on a tmpfs, where reserving room takes a core for seconds, so they overstate the pause. The others had 6 GiB and a disk.

**What is left.** In a gathered fill by 128 vCPUs on one core, two thirds of their time is spent in the queues of the kernel's ticket locks, since each handover waits for one particular spinner to get the core.
