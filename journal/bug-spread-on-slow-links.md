# A Linux that may not be gathered stands still on slow links

**This bug is open.**

**How it showed.** With gathering switched off and round trips of 3 ms, a vCPU does no work for 9 to 40 s.

**Cause.** A trace of every slice shows each vCPU waiting for a page about once in a hundred instructions, which is 300 times a second. Nobody is starved of a page: most waits are one or two round trips.
The kernel's paths are simply that long. Of the vCPUs' time, 53% went on misses in system calls, the scheduler and device interrupts, 30% on misses in ticks, and 3% on the program's own.
They are spread over hundreds of pages, and the worst one has 15%. So neither rarer ticks nor longer holds of single pages can mend this. Only having many pages in one place at once can, which is what gathering does.

**What was tried.** With [a tick's lateness bounded by its cost](bug-lockups-at-boot.md), and [shares and hurried commits](bug-writers-stall-the-guest.md), two runs had stalls of 19 and 25 s.

Then the nodes were made to **take turns** by the guest's clock, once contested pages had put a vCPU 0.6 s behind. Only one node ran at a time, and it first requested all the pages that it had lately used most.
Each row is one run, on a machine of 32 cores with a load of 35 to 70.

| Five nodes | Out of its turn, a vCPU rests | Result |
|---|---|---|
| Turns of 80 ms | only in a program, or idle | A stall of 9.2 s. Few vCPUs reach either before their next turn. |
| The same | also at a miss with its interrupts unmasked | 33 s. A turn was spent on misses. |
| Turns of 160 ms, of which the last fifth is for coming to rest | at any miss, unless it has just spun | Stopped early, with turns still spent on misses: each cut took away the rights to write that had been requested and not yet used. |
| The same, and up to 1,000 pages are requested again after every cut | the same | **It passed.** Every vCPU ran its program in every round. |
| The same, but only where a contested page takes a millisecond | the same | 8.6 s, just after the links became slow. |

So turns can work, but they were left out:

- They did not hold the 5 s reliably here, [on a busy host](bug-spread-on-a-busy-host.md) or [through losses](bug-stall-spread-on-slow-links.md).
- A vCPU that is stopped while it holds a lock costs the others a whole round, and nothing shows from outside that it holds one.
- While they last, the guest has one node's cores at a time.

Gathering avoids all this, and it is on by default.

**Test.** `tests/defects/stalls/spread-on-slow-links`, which is an expected failure.

**Cost.** None of its own.
