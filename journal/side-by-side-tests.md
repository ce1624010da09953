# Running the tests side by side

**The problem.** `make test` held 32 cores for 40 minutes, and recorded no times. Its stages ran one after another, and each of 563 scripts held four cores.
A separate review drew 41 of them, and found that they used 0.66 of a core each. `make check` spent 37 CPU-minutes on tests.

All figures are from an AMD EPYC of 32 cores, on four to eight cores that ran nothing else. The whole was not run when this was written.

## What may share

A cluster with protection judges time even where its script does not, since a starved node is evicted. So a script shares only if it is listed, and a new one does not.

1. A search of each script and its helpers set aside all that read a clock, have a limit under 20 s, stop a process or a file system, shape a network, pin cores or have a large guest, and
   the groups `stalls`, `placement`, `hangs`, `host-disks`, `protection` and `chunks`. That left 322 of the 526 that are not open.
2. Those ran once with **four** to a lane of four cores. All passed, but for nine that met a wrongly linked emulator, and which passed two to a lane with the right one.
3. Ten more were set aside, which used two cores, or one and a half for ten seconds.

The other 312 took 2,990 s and 2,110 CPU-seconds in all, which is 0.71 of a core each. That count misses children that die with their namespace.

| To a lane | Their share of 8 lanes, as counted from that | |
|---|---|---|
| 1 | At most 6.2 minutes | As before. |
| **2** | At most 3.1 | Taken. It is half of the load that they passed at. |
| 3 | At most 2.1 | One minute is not worth a flaky gate. |

## The rest

| | |
|---|---|
| Builds | The release, the tests, the guests and the lints run together. The lints have their own folder, or they would wait for Cargo's lock. |
| `gigabytes` | It runs beside the simulator and the other tests that start no cluster, since its writes would hold up any other cluster's disk. |
| `spanvm-verify` | Three runs on 16 cores, where it had six on 32. Four cores for each would save a third, but its limits were never tried so. |
| Acceptance tests | Twelve parts, each with a lane and one cluster at a time. They had eight cores for each, and all 32 in common. Three parts were run so, and their 106 tests passed in 105 to 164 s a part. |
| The 39 open scripts | They moved to `make test-open`. They could fail the gate only by a set-up that failed, or by a wrong answer that was not their bug. |
| `steered-counter` | It came in, and took 218 s on eight cores. Each of its faults waits up to 300 s for the nodes to choose chunks, so a change of steering can fail it. |
| `make check` | Without the long searches its tests take 115 s on six cores, which is under a third. |

**Not taken.** Idle-class builds under the timed scripts: a worker that waits for a core takes its host for loaded, and behaves differently. Admitting scripts by the lane's present load:
two runs would never be alike, and a failure could not be reproduced.

**The first whole run took 34:56,** on 32 cores of an AMD EPYC. The builds ended at 2:21 and `gigabytes` at 6:48. `spanvm-verify` then held half of the lanes for 818 s, and the scripts
began only at about 19:00. All stages together ran for 12,500 s. So 20 minutes needs more sharing: eight lanes give 9,600 lane-seconds in that time, and `verify` alone takes 3,300.

One script failed, and did so every time: `one-loss-takes-the-scratch-room`. Its first job leaves 150 MB in the guest, [whose disk is now kept](work-that-stays.md), so its second was refused for room.
It now frees that disk between the two.

**A second run, ordered by those times, was stopped at 23 minutes,** after `stall-on-slow-links` had waited 5.0 s beside `spanvm-verify`. In the first it had run later, and waited 3.3 s. So the first order stays.
That script has little room on any build. Eight ran side by side, on four cores each, and all passed:

| Worst wait of each run, in seconds | |
|---|---|
| 560f235c | 3.2, 3.3, 3.5, 4.3, 4.4, 4.5, 4.6, 4.7, 4.8 |
| 0b525366 | 3.4, 3.5, 3.6, 3.8, 3.9, 4.2, 4.3, 4.9, 4.9 |
| The same, without drafts | 3.4, 3.9, 3.9, 4.0, 4.3, 4.3 |

So no regression shows, and it will fail now and then until a loss on slow links costs less.

## Why another order does not reach 20 minutes

This is arithmetic on the first whole run, and no run of its own. After `gigabytes`, eight lanes had 28:08, or 13,500 lane-seconds. `verify` took 3,300 of those, the acceptance tests about 1,800,
and the other wide stages about 1,000. The scripts filled all lanes for the last 15 minutes, and end with 312 short ones, longest first, so there is no tail. The lanes were thus nearly always full.

| Change | Would save | |
|---|---|---|
| Fill the one lane that stands empty while `planted` waits for two | 30 s | It would run beside the two scenarios that need a quiet host. |
| Lint beside `gigabytes`, and not in the builds | Under 30 s | It adds a compiler's writes to the one stage that is bound by the disk. |
| Three sharers to a lane | 1 minute | Refused above. |
| Four cores for each run of `verify` | 2 minutes | Its limits were never tried so. |
| Two of the 252 timed scripts to a lane | 6 minutes | They judge waits of 5 s, and some have under a second to spare. |

None was taken. All of them together would give about 25 minutes, and each makes some test likelier to fail. What is left is more cores, or fewer tests: most scripts spend their time in
real timeouts, which the client's model and the simulator could run on a made-up clock. `tests/run` now prints for how long its lanes stood empty, so the next whole run can check this count.

## Compiling once

`make planted` built the programs without the tests' dependencies, which add features to `rustix` and `getrandom`. So the client, the node and every other crate above those two were compiled for it, and then again for the tests,
one build after the other, while all lanes waited. One command now builds both, and `cargo test` and `cargo nextest` then compile nothing. The gain was not timed. It can be only a part of the builds' 2:21.
