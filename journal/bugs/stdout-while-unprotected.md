# Stdout and packets left while one more loss would take the guest

**How it showed.** The outside check, as P4, after nearly every loss. The guest answered, a second node was lost before protection was back, and the
state behind the answer was gone.

**Cause.** Output was released at every commit, whether or not the lost node's slabs and parity had been made again. And their repair waited for a second of
recovery grace, however small it was.

**Fix.** After a failover the devices *hold* the released mark (`protection/hold.rs`, `engine/devices.rs`). That one mark gates stdout, stderr, the console, `--out`, a job's exit status,
forwarded ports and `exec`. New devices also hold what the last ones had committed. The hold ends when the log says that the guest is protected, or when the five seconds need it to:

- They are counted from when the oldest output that waits can have been made: 1.6 s before the freeze, or at a cut that never committed, less the time that output waits for a cut.
- Of them, 1.4 s are left for the guest to catch up, or four of the view's slowest commits. So a slow failover is not held.
- Every tally says how many pages the busiest node has left to repair. If their number rules the rest of the time out, output leaves at the first commit, as before. After 0.75 s their rate may do so too.
- With two nodes left, or no room for parity, there is no hold.
- A hold that runs out between two commits goes on while a member has missed two heartbeats, since that may be the second loss.

While output is held, epochs are short, and the repair waits only [for the guest to catch up](stall-behind-held-output.md). Disk writes are not held, since they have [two replicas of their own](write-confirmed-on-one-node.md).
Nor are reads of a shared folder, which change nothing. A guest that has halted releases all at once: it has no state left to lose, and a hold would only let a second loss take its last words.

**Holds that were given up, or kept in vain.**

- One slow second made a link count as slow for as long as views kept coming, since every list of a working set said so, and was handed on. Each hold was then given up at its first commit, on loopback.
  The gathered node now withdraws all lists after 2 s of quick round trips. In runs side by side of the outside check's `default` guest, 8 holds of 12 were given up before, and 2 of 12 with this and the other mends.
- On shared cores the recovery itself slows round trips. Four of those end 0.85 s into the view, just when a slow link's hold is due, so even a guest of 192 MiB spoke unprotected, and a second loss ended it.
  A link now counts as slow only if that was known at the view's first commit.
- A repair's rate was expected to grow fourfold. So 104 vCPUs with 240,000 pages to repair, at 80,000 a second, were held to the end in vain. Beside a busy guest it may now only double. It may always grow by
  30,000 pages a second, so that a small repair outlasts a slow claim of room. Judging every guest so, or sooner, gave up an idle one of 3 GiB that can be held.
  The 104 vCPUs' hold ended after 0.85 s, where it was 1.8, and their pause was 3.2 s, where it was 3.5, in one run each. No guest of 384 was run again.
- Where a loss leaves three nodes that must spill, that guest's repair takes 3 to 5 s, and both promises cannot be kept. On shared cores, a link that has really been slow within the last seconds still ends a hold early.

Where protection cannot be back in time, the bug remains: see [stdout-on-two-nodes](stdout-on-two-nodes.md).

**Test.** `tests/defects/cluster/stdout-while-unprotected`. The simulator checks every release that follows a failover on fast links, unless a member that stays was paused or cut off about then,
or a claim of room hung or failed. `protection/tests/hold.rs` has the limits, `policy/tests/grace.rs` the hurry, and `policy/tests/working_set.rs` the withdrawal.

**Cost.** A longer pause for a guest of a few GiB, and a new protocol version. These are seconds from a kill, one run each, with five nodes on four cores of a machine with a load of 30 to 90:

| Memory written | Before: output | protected | Now: output | protected | Output, if it is always held |
|---|---|---|---|---|---|
| 1 MiB | 1.5 | 2.5 | 1.6 | by 1.7 | 1.7 |
| 512 MiB | 1.7 | 3.5 | 1.7 | 1.7 | 1.8 |
| 2 GiB | 1.7 | 3.8 | 2.4 | 2.4 | 2.5 |
| 4 GiB | 1.6 | 4.5 | 3.0 | 3.0 | 4.3 |
| 8 GiB | 1.6 | 5.1 | 3.4, unprotected | 3.7 | 3.7 |
| 16 GiB | 1.7 | 7.2 | 1.7, unprotected | 6.9 | 5.4 |

A separate review timed exchanges too, with up to 4 GiB written, threads that keep writing, and other work on the four cores. Output stopped for at most 3.5 s, a synced record for 4.0 s,
one on a new connection for 4.2 s, and `exec` after `exec` for 4.7 s. That is about 1.3 s more than without a hold, and leaves little room for an exchange of many round trips.

A repair now begins at once, so `spanvm-verify` slows the links until its second fault strikes, and `rebuild` fails unless one has found the guest unprotected.
