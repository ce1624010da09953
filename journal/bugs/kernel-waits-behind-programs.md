# A gathered guest that thrashed took seconds to answer, and over five around a loss

**How it showed.** In the outside check, on seed 105775. In `crowd`, vCPU 0 stood still for 5.2 to 5.8 s. In `spilled` and `default`, a synced file or an `exec` waited for 5.1 to 6.7 s.
[Held output](stall-behind-held-output.md) was suspected, but most of those waits had begun 2 to 4 s before the fault, and `crowd` had waits of 7 s with no fault at all. A build from before the hold had
5.4 s in both `crowd` and `spilled`.

**Cause.** The gathered vCPUs' programs missed all the time, so all of them were always resuming their quanta. A vCPU that was in its kernel took its turn among them, and waited a round after each
miss. Interrupts, a sync or a new process have hundreds in a row. vCPU 0 takes every device's interrupts, and so had no time left for its thread.

**Fix.** A gathered vCPU whose slice ended early in its kernel resumes before any program, until its quantum is spent (`kernel-first`, in `policy/src/quantum.rs`). The quantum keeps the shares fair.

| The check's load with no fault, side by side on four cores each, s | vCPU 0's longest wait | A synced file: median | longest |
|---|---|---|---|
| 56 vCPUs, without it | **8.6** | 3.8 | **5.3** |
| With it | 2.5 | 1.3 | 4.5 |

On that seed the longest waits around a loss were then 4.9 and 3.8 s in `crowd`, 4.2 and 4.0 s in `spilled`, and 3.8 s in `default`. Holding ticks back for longer, and switching off `hurry`, `write-share` or `host-load`, had changed nothing.

**What is left.** Such a guest is still slow. The first `exec` beside 64 thrashing vCPUs on two cores, which is many exchanges and finds nothing cached, took 10 to 15 s, where it was over 30. The script judges only the median of seven, which is less than is promised.
The single waits of over 5 s are [an open bug](crowded-kernel-stands-still.md).

**Test.** `tests/defects/stalls/kernel-waits-behind-programs` and `gathered_kernel_resumes_before_programs_until_its_quantum_is_spent`.

**Cost.** A gathered program waits for the kernels of other vCPUs, by at most a quantum of each. `idba_ud` on the short genome, with 12 vCPUs on nodes of two cores of a busy machine, took 17.3 to 19.8 s in five runs of several kinds
with it, and 36.2 s in a sixth, for which no cause was found. Without it seven runs took 12.6 to 20.6 s. In a separate review, with ten nodes on four cores of a busy machine, alternate runs took 44.5, 31.7, 41.3 and 29.6 s with it,
and 33.3, 37.6, 26.8 and 27.0 s without. The runs differ by more than that, and [the whole genome](README.md) shows no cost.

## Why its test failed now and then

It failed one CI with a median of 6 s, and one run in ten on a busy machine. There were two more causes.

- **Load control went on preferring a vCPU after its own verdict that this did not pay.** Only the waiting stopped. So 62 of 64 vCPUs shared a fifth of the turns, for a term of minutes. Nobody is preferred now while it does not pay.
- **A visit waited behind the job's threads in the guest's own scheduler.** It now has a real-time priority, which its command does not inherit. The runner is also linked statically, and so starts in fewer pages.

| On four cores of a busy machine | The medians of seven, s |
|---|---|
| Before, with or without the static runner | 1.1, 1.3, 1.3, 2.1, 2.6, 3.6, 4.2, 4.2, 4.5, 5.7 |
| The priority alone | 1.3, 1.3, 3.6, 3.7 |
| No load control at all | 0.8, 1.0, 1.9, 2.8 |
| That, with the priority | 0.6, 0.6, 1.6, 1.7 |
| Both fixes | 0.5, 0.6, 0.6, 0.7, 1.7, 1.8, 1.8, 2.1, 2.3, 2.8, 2.9, 3.9 |

The first `exec`, which comes before the verdict, still took up to 8.7 s. The test of the first fix is `no_vcpu_is_preferred_once_that_has_not_paid`.
A `cp` of a large file can now take most of one vCPU from the job.

## It still fails now and then

At 726817eb, on six cores of a busy machine, one run of the test in six failed, with a median of 5.7 s. The others' medians were 0.5 to 3.1 s. **The cause was not found.**
A like script gave medians of 1.1 to 1.7 s in three runs. In turn with those, a build from before 4906157e, which also lacked load control, gave 2.0 and 1.5 s, and then three commands of 5.0 to 8.7 s.
In all six the vCPUs were sometimes spread and sometimes gathered. No build with load control was compared.

## And once in ten again, with owned lines

A trace of the tallies showed that the slow runs were those in which the gathered node rented. Stalled vCPUs then took pages, which recalled the others' lines, and the others ran five instructions ahead for each real one.

| Eight runs side by side, on four cores each | Runs | The medians of seven, s | The longest command, s |
|---|---|---|---|
| Before the deletions, with load control | 8 | 0.6 to **6.4** | 13.2 |
| After them | 16 | 0.6 to 3.0 | 7.4 |
| Stalled vCPUs get lines too | 8 | 0.5 to over **8** | 21.9 |
| The kernel gets only pages | 8 | 0.5 to 3.4 | 6.0 |
| **All take pages while one is stalled,** on a quick link | 16 | 0.5 to 1.3 | 2.5 |

The last was chosen. Its test is `on_a_quick_link_gathered_vcpus_all_take_pages_while_one_is_stalled`.
