# A Linux that may not be gathered stands still on slow links

**This bug is mended.** After a stall, one node keeps the kernel and [lends the harts](../lending.md#stalls). The rest of this account is from before that.

**How it showed.** With gathering switched off and round trips of 3 ms, a vCPU did no work for 8 to 40 s.

**Cause.** A trace of every slice shows each vCPU waiting for a page about once in a hundred instructions, which is 300 times a second. Nobody is starved of a page: most waits are one or two round trips.
The kernel's paths are simply that long. Of the vCPUs' time, 53% went on misses in system calls, the scheduler and device interrupts, 30% on misses in ticks, and 3% on the program's own.
They are spread over hundreds of pages, and the worst one has 15%. So neither rarer ticks nor longer holds of single pages can mend this. Only having many pages in one place at once can.
With [a tick's lateness bounded by its cost](lockups-at-boot.md), and [shares and hurried commits](writers-stall-the-guest.md), two runs still had stalls of 19 and 25 s.

**Fix, as far as it goes.** The nodes take **turns** (`policy/src/turns`). They begin when a kernel has mostly waited for a fifth of a second, for pages that it has had before, and nearly all waits take over a millisecond.
One node then runs at a time, and first requests up to 600 pages that it has lately used, in one batch. Its vCPUs get through their kernel paths with 5 to 30 misses, and rest in a program or idle.
It then passes the turn on in a message. A round of five nodes takes 0.4 to 0.7 s.

An earlier attempt had turns of 80 or 160 ms by the guest's clock, which stopped vCPUs wherever they were. It had stalls of 9.2, 33 and 8.6 s, and passed once. These were the steps of the present one, on four quiet cores of a busy machine:

| | The worst wait in each run, s | What the trace showed |
|---|---|---|
| The turn is passed on when the vCPUs are out of their kernel | 6.6 | The stall was noticed after 1.3 s, since a new view forgets which pages are contested. |
| Noticed in 0.2 to 0.5 s | 4.8, 8.5 | A vCPU whose page came after the turn took a tick out of turn. Programs had only the wait for the batch. |
| Passed on only when all rest; programs have 30 ms | 3.9, 4.7 | |
| The same with 18 ms | 5.6, 8.2, 5.7 | A node that had just joined missed even the kernel's code, a page at a time. |
| 30 ms, and the others tell a newcomer their pages | 4.9, 5.4, 4.9 | The first round was lost, since vCPUs that were in their kernel went on fighting. |
| Those are stopped out of turn | 3.4, 10.5 | A lock's queue moved by one place in a turn, and never emptied. |
| But not for 3,000 instructions after a spin | 3.8, 3.5, 4.0, three more passes, 6.5 | The same, more seldom. |
| Nor until they have left the kernel | 5.01, 3.6, 3.6, 3.8 | Not traced. The first was after a loss, and shared its cores with another test. |

Turns also begin on loopback, after a loss or on a loaded host. A separate review tried to keep them to links on which 16 pings in a row take a millisecond, and to hosts that are not loaded.
That stopped them on loopback and made waits on a loaded host longer, so it was not kept. These are the worst waits of a Linux with four spread vCPUs, on five nodes that share four cores of a busy machine:

| | As it is, s | With no turns, s |
|---|---|---|
| Two losses, beside two busy loops for each core | 13.5, 7.2, 19.0 | 19.1, 16.4, 21.4 |
| The outside check's `spread`, beside builds at idle priority | 4.9 | 6.0 |
| `spanvm-verify spread-linux` | 2.95 | 2.96 |

With 16 vCPUs, which at first took turns too, they did harm on loopback. Through two losses the worst waits were 9.0, 10.3 and 5.6 s, all of streams, against 3.9, 6.4 and 3.2 s with `SPANVM_WITHOUT=turns`. With eight it was 5.9 against 3.1.
So only guests of up to five vCPUs take them, the size at which they were seen to help (`guest_with_many_vcpus_takes_no_turns`). Larger ones stall on slow links as they did before.
With five vCPUs and a table of 200 MiB, the same two losses on loopback still cost 4.8 s with turns and 3.6 without, in one run of each.

**What is left.** The margin is small, so the script stays among the open ones. Work that passes from one vCPU to another waits half a round each time: a record that comes by TCP and is synced takes up to 3 s,
and so can the last of five threads that sleep on one mutex. More than [five vCPUs](spread-on-a-busy-host.md) never take turns, and nor does a guest that boots.

**Test.** `tests/defects/stalls/spread-on-slow-links`, and `policy/tests/turns.rs`. The simulator's guests seldom stall so, and
`all_of_that_holds_while_the_nodes_take_turns` forces turns on them, as `spanvm-sim --without gathering --turns` does.

**Cost.** While turns last, the guest has one node's cores at a time, even for programs that share nothing. They last while the link is slow, and for up to 5 s more, or 5 s from a new view that comes within those.
The cold caches after a failover can begin them on a fast link too. A guest that can be gathered never takes them, so the main job is as it was, and was not timed again. One that cannot, and is that small, notes each miss in a table.
There is a new message, which changes the protocol. `SPANVM_WITHOUT=turns` switches all this off.
