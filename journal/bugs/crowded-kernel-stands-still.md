# Among many busy vCPUs for each core, threads that start processes stand still

**This bug is mended.** The kernel's own [lag](../lending.md#stalls) now gathers the vCPUs. The rest of this account is from before that.

**How it showed.** In a separate review of [`kernel-first`](kernel-waits-behind-programs.md), with no fault. Every vCPU of a guest computes, on nodes of two cores, and half of them also have a thread that
starts processes, unmaps pages or discards them. Such a thread then does no step for 6 to 11 s, and an `exec` can wait as long. The guest's output mostly goes on, and nothing is lost.

**Cause.** A trace of every slice shows that the vCPUs are spread nearly all the time, and that they should be gathered.

- The script's ten workers share four cores, so a miss takes 3 ms. The vCPUs that start processes spent about four fifths of their time waiting for the kernel's pages, 200 to 350 times a second. No page or lock stands out, and they seldom waited for a core.
- Steering goes by the sum of instructions. The threads that only compute make that at least twice as large spread, so each trial of gathering loses.
- A vCPU that fighting has put 400 ms behind would gather them anyway. But such a vCPU also has a thread that computes, for up to 100 million instructions while its tick is held, and each such burst wipes out what it was behind. It is a thread that stands still, and steering sees only vCPUs.

With a core for each worker, a miss took 0.3 ms. Three nodes of one core, with 16 vCPUs and 8 such threads, then had waits of 1.5 and 2.1 s.

It is older than `kernel-first`: the script had 18.4 s on a build from before that, and 8.2 s after. Nor does that heuristic mend it. These runs were side by side, on four cores each of a busy machine:

| The longest wait of such a thread, s | With `kernel-first` | Without |
|---|---|---|
| 32 vCPUs, 16 that start processes | 10.8, 9.2 | 6.4, 8.7 |
| 32 vCPUs, 16 that discard pages | 8.2, 7.9, 5.9 | 6.3, 7.5, 7.0 |
| 24 vCPUs, 12 that unmap pages | 10.3, 2.9, 7.0 | 8.6, 9.1, 5.7 |

**What was tried**, with the script's load, on four cores of a busy machine and with the trace on:

| | The longest wait of a thread in each run, s |
|---|---|
| As it is | 11.7, 15.9, 15.9 |
| A long slice makes up only for the time that it ran | 14.0, 13.3 |
| An instruction makes up for 1 µs, and not for 4 | 7.1, 6.8 |
| Both | 9.6, 5.0, 4.9 |
| Every wait for a page counts, and not only one that was fought over | 8.0, 19.4 |
| `SPANVM_WITHOUT=timer-hold`, under which gathering mostly wins | 1.8, 1.8, 1.6 |
| Always gathered | 0.7, 0.7, 0.9 |

None was kept. The first four do not mend it, and would gather other guests more often. Ticks are held for the sake of guests that cannot be gathered, and a guest that is always gathered has one node's cores.
A fix needs a measure of how slowly a vCPU's kernel runs that its programs cannot make up for, and that must be timed against the main job.

**Test.** `tests/defects/stalls/crowded-kernel-stands-still`.

**Cost.** None.
