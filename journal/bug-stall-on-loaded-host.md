# On a host with five busy loops for each core, a stream stands still for over 5 s

**This bug is open.**

**How it showed.** Around a loss or a rejoin, `exec` or a synced file waits for 5 to 18 s, long after the new view runs.

**Cause.** Every message waits for the host's scheduler. The gathered node gets through about 500 misses and 4 million instructions a second, and each view empties its cache.
An `exec` is thousands of misses in a row. That speed is much the same with a repair going on and without.

**What was tried.** One run each, with different seeds, so only large differences mean anything.

| | The longest wait, s | Waits over 5 s, in five faults |
|---|---|---|
| [Shares, and commits that are hurried while a vCPU is stalled](bug-writers-stall-the-guest.md), with [timely ticks](bug-lockups-at-boot.md) | 18.0 | 4 |
| And [the vCPUs kept by the devices](bug-stall-on-slow-links.md) | 9.0, 12.5 | 2, 4 |

In the last two runs the longest wait was an `exec` that had begun before the first fault, and no other was over 6.0 s. Commits took 15 to 200 ms, so pacing has little more to give.
A longer recovery grace was not built, since the guest is no faster in one. Copies that outlive a view would be the next thing to try.

**Test.** `tests/defects/stalls/stall-on-loaded-host`, which is an expected failure.

**Cost.** None of its own.
