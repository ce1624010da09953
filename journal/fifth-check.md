# The fifth check

This was a separate review, made without sight of the code. A list of defects had been found at 96c488d, called the old code
below, and `spanvm-verify` had passed that code all the same. While the defects were being mended, the review gave
`spanvm-verify` a check for each that can be seen from outside. Each was run on the old code first, since a check that has never
failed proves little.

Every figure is from a 32-core machine that other builds and tests kept at a load of 35 to 90. The times are noisy, and on the long side.

## Why the defects had passed

- `Pause` stopped watching once every vCPU had worked once after a fault. It never timed input or TCP.
- No scenario had results. The exit status was held against the last line of stdout, and never against files.
- Every fault was a clean one. A process, a link or a disk either worked or did not.
- `status` was asked five times a second at most, and hardly ever during a failover.
- `OneWriter` looked for a contradiction in the logs, and empty logs have none.

## What each check showed

On the new code each scenario was run with seeds 11, 12 and 13, at least once with another seed, and once on two cores. A time is the
longest stall with those three seeds.

| Check or scenario | The old code | The new code |
|---|---|---|
| `OneWriter`, with `SPANVM_AUDIT` taken out of the nodes' environment | The old check passed, having judged 0 changes. The new one fails. | It passes with logs. |
| `asid` | A vCPU read a poisoned frame within a second, in 4 runs of 4. | Passes. |
| `full-disks` | Exit status 0, with a result that was wrong from its first byte. | Passes. |
| `terminate`, `interrupt` | A synced result was lost. | Pass. |
| `copy-out`, `forced-copy-out` | 901,120 bytes of 4,194,304 were left under the final name. | Pass. |
| `damaged-replica` | The guest read wrong bytes. | Passes. |
| `damaged-last-replica` | Exit status 0, with a wrong result. | Passes. |
| `damaged-spill` | The guest read a damaged word. | Passes; 2.1 s. |
| `mishaps` | 9 of 24 recoveries failed. Two gave version 30 where 106 was flushed, two gave damaged blocks, and five gave up beside a whole replica. | All 24 pass. |
| `old-client` | `attach` ended with 125. | Passes; 2.5 s. |
| `redirect` | The client gave up within 0.1 s. | Passes. |
| `small-mtu`, `spread-small-mtu` | The guest stood still until the fault was lifted, after 9 s. | Pass; 3.3 s. |
| `hung-replica` | No record was confirmed in 40 s. | Passes. |
| `hung-log`, `hung-folder` | The guest was still frozen after 40 s. | Pass; 2.8 s. |
| `monitored` | `status` said `frozen`, in 3 runs of 3. | Passes. |
| `Stall`, in the 44 older scenarios | Not run. It fails on the planted `slow-failover`, and on made-up histories. | Passes; at most 4.2 s with seed 1. |

## Starvation

The guest fills 1 GiB and has a busy loop for each vCPU, links add 1 ms, and the node with the devices is killed twice. These are the
longest stalls, in seconds, of the runs that were made up to 62b9d57. One of more than 5 s fails.

| vCPUs on the gathered node's cores | The old code | With quanta kept | With resting interrupt sources too |
|---|---|---|---|
| 8 on 2 | 5.8, 5.1, 2.8, 3.5, 5.7 | 3.4, 2.6 | 3.2, 4.5, 2.5, **9.6**, 2.7 |
| 8 on 1 | 41, and once under 5 with a `Pause` of 5.6 | 59 | 2.2, 3.4, 3.7, 2.7, **9.8**, 3.4, 2.8 |
| 16 on 2 | 18, 8.4 | 11 | 4.7, 2.6, 3.9, 3.1, **7.1**, 2.7, 3.1 |
| 16 on 4 | 17, 3.6 | 8.1 | 2.3, 4.8, **7.6**, 3.4, **7.3**, 2.9, 2.9 |

The first shape is the one that had been reported, and it told the old code from the new only by chance. The harsher ones showed that the
first mend was not enough. With one core, vCPU 0 did nothing for 59 s while each of the others printed several lines a second.

The second mend ended that. But it leaves little slack: in these guests one synced record takes 1 to 3 s when nothing is wrong, and vCPU 0 is
still the slowest. All four shapes failed with seed 12, when they ran side by side and took 60 s in place of 40, and the last failed on two cores.
How much of that is the machine's load is not known. Nothing in the four scenarios was made easier.

One more run of the first shape kept every promise and failed `Reach`, because both kills met vCPUs that were spread. A scenario that must reach
`gathered` now waits for that before each fault.

## The whole set

At 48f79a3, with seed 31, all 63 scenarios of the default set passed. The 18 new ones took 355 s between them, which adds about a minute when six run at once.
Of the four for starvation, three passed with stalls of at most 3.5 s, and 16 vCPUs on two cores failed with a pause of 7.8 s.

## Choices

**A hung disk.** `fsfreeze` needs root, and leaves processes that cannot be killed if the checker dies. FUSE needs a device that
containers often lack. Stopping one thread by its name needs knowledge of the code. So the nodes are started under a seccomp filter, and the checker
holds each system call that names a file in the folder. That costs a round trip for every `write`, so only the scenarios that need it have it.

**Full disks.** A file size limit of zero was tried first. The old code then ended with 125, because every write failed, even those of the
journal. The wrong answer needs a disk that takes writes over old data and refuses new blocks, which the same filter imitates.

**Steady input.** Input that keeps coming would shake loose a byte that a fault has left stuck, so at every other fault it rests until the beacon is heard.
Otherwise ten bytes a second are sent by the thread that injects the faults. From a thread of their own, a byte could fall between a
fault's entry in the history and the fault, and `Freeze` would accuse a guest that had rightly heard it.

**An old state folder.** Its client cannot know how far its forerunner got, so lines may come twice at the seam. Input is paused before the kill,
since a byte that only the newer folder held would rightly be lost.

## Wrong guesses

- **`asid`** passed on the old code twice. In those versions some vCPUs cached a mapping, and others entered the space after a flush. The stale
  entry showed only when the vCPUs ran other address spaces between their flush and their entry. Of 20 variants, all 8 with 14 such spaces failed, and none of the 4 that ran no other space.
- **`monitored`** passed on the old code at first, with kills on fast links, and again on slow disks. After a kill, the false `frozen` was in one or two of several hundred answers, and only in some failovers. Nodes that
  are stopped or cut off, on links of 10 ms, bring it out.
- **`large-packets`** failed once on the new code, and the scenario was at fault. It demanded a freeze from the moment that a link was narrowed, before any large packet had been
  lost. It now waits for the first loss before it sends input, and its limits still count from the narrowing.
