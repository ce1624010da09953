# A node stayed silent after a stop, and another went unnoticed

**Found by** the outside check, once each, with seed 718305, beside other tests. Neither was traced to spanvm.

**The first.** In `freezes`, one of five nodes was killed and restarted, and 0.6 s later another got SIGSTOP. After SIGCONT that one never logged or answered again, so the guest stayed frozen, and `status` advised `evict`.

That process had died while it was stopped. `status` waits 0.31 s for a stopped node, and 0.01 s for a dead one. In the record it fell from the one to the other at 65 s, which was 1.7 s before SIGCONT.
A SIGKILL to a stopped node gives the same fall, and no other signal ends a stopped process. So the guest had lost two nodes at once, and was right to wait.
Who sent the signal is not known. The host had killed nothing for want of memory, and nothing in that scenario sends one to a cluster's node. The host reuses process ids after 32,768, so a kill by an old id is my guess.

I first suspected a call that is not restarted after a stop, but the filter allows `restart_syscall`. Another scenario ended in the same quarter of a second, so 18 were ended beside a rig, to no effect.
That rig repeated the trigger 23 times with random offsets, among 2,300 brief stops. Another made 288 stops within 24 failovers. No node died or stayed silent.

**The second.** In `workers`, a thread was held, and after 60 s its node had not been dropped. The guest ran on, and the watchdog logged nothing.

The scenario took any thread whose name began with `worker`, and did not check that it had caught it. But a new thread has the name of the one that started it, and workers start brief threads that touch fresh memory.
The victim had just joined, and had just been given every vCPU. In 12 of 3,450 looks at nodes, two threads had one worker's name. One such thread was held on purpose for 8 s, with the same result: no alarm, and a running guest.
It holds nothing that the guest needs.

**Fix.** Both are in the check. It holds the first thread of a worker's name, and fails if it cannot. While it waits for the guest to run, it reports a node that has exited, with its status.

**Test.** `make promises CHECK="--seed 718305 freezes workers"`. With the fix, 20 of 20 held workers were noticed.
