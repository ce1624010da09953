# A node whose worker was stopped in its sleep was not dropped

**How it showed.** [The ninth check](../ninth-check.md) held one worker thread with ptrace, in `spread` on seed 320027. After 60 s the node was still a member, and had logged nothing, which breaks P23.
The guest did not pause. The same came in `default` on seed 497852, and once [before](../eighth-check.md#after-the-fixes-that-followed).

**Cause.** The watchdog does not age a worker that sleeps for want of work (`Pulse::sleep`), and only that worker itself ends its sleep. So one that is woken, and never runs, still counts as asleep.

It is usually noticed by luck. From reading, a wake can hand it the sleepers' lock, and the other workers then hang behind it. Of 16 workers that were held while they waited on a futex, 14 were noticed within 2.2 s,
and the 8 that were held elsewhere all were. A worker that is not noticed holds no lock and no vCPU. It costs the node a thread, and the one wake that went to it.

**Fix.** A sleeper wakes every 250 ms, beats, and waits again, without searching for work. The watchdog ages every worker. It gives a sleeper 3 s in place of 1.25, since that holds nothing,
and since the first attempt, below, raised more false alarms on a starved host. While a sleeper whose time has run out takes the lock again, nobody can notify it, so it looks for a pending wake first.

**Cost.** Each idle worker wakes four times a second. The table below was not taken again, and the main job was not timed.

**The first attempt.** The time limit was built: a sleeper waits for 250 ms at most (`Condvar::wait_for` in `sleepers.rs`), and then searches as after any wake. `Pulse::sleep` and `Sleeper::block` go, so the watchdog ages every worker.
The script then passed in 4 runs of 4, with all 49 workers noticed. The check's `loaded` had no alarm and no false eviction, in one run. A resting guest's nodes took 10.4 s of processor time in 15 s, against 10.3.

But a sleeper that gets no core now raises the alarm too. In these runs of 30 s, eight nodes shared two cores with busy loops, each loop with a node's share. No node had a fault.

| Loops for each core | Guest | Alarms: without the limit | With it | Nodes dropped: without | With |
|---|---|---|---|---|---|
| 20 | busy | 0 | 0 | 0 | 0 |
| 35 | resting, two runs | 1, 1 | 1, 1 | 0 | 0 |
| 60 | busy; resting | 6; 8 | 9; 5 | 1; 1 | 1; 1 |
| 150 | busy; resting | 22; 12 | 25; 28 | 1; 1 | 1; 1 |

So false alarms begin at the same load, and may be more frequent far beyond it. The change has had neither the whole of the tests nor a separate review, and was not timed on the main job. It touches every worker, for a bug that takes a debugger, so it was left out then.

**Test.** `tests/defects/hangs/sleeping-worker-hangs-unseen`, which showed the bug in 5 runs of 5. `worker_may_sleep_for_any_time_unless_it_is_stopped` replaces `worker_may_sleep_for_any_time`.
In the interleavings of `sleeping`, one wait in four now runs out.
