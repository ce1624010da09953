# Among many busy vCPUs for each core, threads that start processes stand still

**This bug is open.**

**How it showed.** In a separate review of [`kernel-first`](bug-kernel-waits-behind-programs.md), with no fault. Every vCPU of a guest computes, on nodes of two cores, and half of them also have a thread that
starts processes, unmaps pages or discards them. Such a thread then does no step for 6 to 11 s, and an `exec` can wait as long. The guest's output mostly goes on, and nothing is lost.

**Cause.** Not traced. Most likely each of these steps waits many times for another vCPU, as for a lock of the address space, and that vCPU waits for a round of all the others' quanta each time.

It is older than `kernel-first`: the script had 18.4 s on a build from before that, and 8.2 s after. Nor does that heuristic mend it. These runs were side by side, on four cores each of a busy machine:

| The longest wait of such a thread, s | With `kernel-first` | Without |
|---|---|---|
| 32 vCPUs, 16 that start processes | 10.8, 9.2 | 6.4, 8.7 |
| 32 vCPUs, 16 that discard pages | 8.2, 7.9, 5.9 | 6.3, 7.5, 7.0 |
| 24 vCPUs, 12 that unmap pages | 10.3, 2.9, 7.0 | 8.6, 9.1, 5.7 |

**Fix.** None has been tried, other than switching that heuristic off.

**Test.** `tests/defects/stalls/crowded-kernel-stands-still`, an expected failure.

**Cost.** None.
