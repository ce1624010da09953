# On slow links, a guest stood still for over 5 s around a loss or a rejoin

**How it showed.** With round trips of 3 ms at 65 MB/s, and a busy table larger than a node, vCPU 0 or a stream stood still for 6 to 11 s. Once the vCPUs stayed with
the devices, a synced file still waited for 4.0 to 6.0 s.

**Cause.** A synced file is about ten commits in a row, and took 1.3 to 1.5 s with no fault. A loss adds 1.9 s until the next view runs. The rest came from these.

- The gathered vCPUs followed room, or were spread for a trial, each time to a cold cache.
- Most of the kernel's misses were not for cold pages, which the working set brings back. They were for the right to write, which every cut takes away. A slow link had no credit, and
  the few pages that stay writable there were all the table's, each written once.
- Each step waited for an epoch of 150 ms, though a commit took 12.
- Rebuilding and seeding began a second after the view. Commits then took 100 to 280 ms, and a miss 12.
- If the gathered node heard of a planned view one epoch before the others, it stopped the guest while they began another grace. The view then came a second late.

**Fix.** All of it is policy. On a slow link:

- The vCPUs stay with the devices, unless another node has more cores. That also holds for 2 s after they have stalled while spread. No trial begins during an exchange.
- The gathered node has credit, and the pages that stay writable are those written most often.
- An epoch that an exchange waits for lasts two commits, or 50 ms, and commits are [hurried](writers-stall-the-guest.md) twice as much.
- Exchanges prolong a failover's grace, to 3 s at the most. Output that is [held for a repair](stdout-while-unprotected.md) leaves the guest 2.6 s to catch up.

And on any link, a planned view waits for no grace once a node has stopped for it.

| Requests for the right to write, outside the table, in a view of several seconds | |
|---|---|
| Before | 230 to 1,020 |
| Now | 35 to 140 |

In four runs of the script in a row, the longest waits were 3.5, 3.3, 3.8 and 3.6 s. The machine's load was 55 to 71, on 32 cores.

**Test.** `tests/defects/stalls/stall-on-slow-links`. The parts have tests in `policy/tests/{grace,steering,working_set}.rs` and `protection/tests/pace.rs`. Credit on a slow link has only the script.

The script gives `--unprotected-output`, with the same faults, timing and limit. Its losses come before the second parity is back, and leave the guest unprotected for 5 to 7 s.
Output used to leave meanwhile, and by default it now waits. So with default settings the worst wait was 6.7 s, and with the flag 4.0 and 4.4 s.
`held-output-on-slow-links` keeps the default case, as an expected failure. A separate review found that less strict, so `spare-parity-on-slow-links` holds default settings to 5 s
wherever a parity is to spare. Its worst waits were 3.1 and 2.4 s. No test yet bounds held output by the repair's floor, as that review also asked.

**Cost.** A new protocol version. The rest applies where a round trip takes a millisecond or more, or [the host is loaded](stall-on-loaded-host.md).

- While exchanges go on, protection comes back later. In the script, one fault now follows another after about 14 s, where it was 11.
- Fewer guests have their output held until then.
- A hub's larger cache is not used, load control is off, and a guest that never pauses its exchanges for 3 s stays gathered. What that costs a job was not measured.

A cluster whose nodes have unequal cores can still move the vCPUs away from the devices.

**A further cost.** A loaded host counts as a slow link, and now and then [one whose cores are merely shared does too](shared-cores-taken-for-a-slow-link.md).

## It came back

In a whole run of the tests at 07cf3845, vCPU 0 stood still for 6.1 s after a power cut. We logged every slice of `slow-unheld`, with its miss and its wait, on four cores.

**The failover itself was not the trouble.** With one parity it takes 1.6 s to notice a loss, and output is back 0.3 to 0.8 s later. The longest wait is that, added to an answer that was slow with no fault. Two of the three waits of over 5 s had no fault in them at all.

| What made an answer slow | How it was seen | Change | By itself |
|---|---|---|---|
| Four nodes with two parities spill, and the gathered one's cache shrinks to 1,300 copies. Eviction learns only from misses, and forgets at each view. So the kernel's pages went first, since they had come first. | For 3.5 s all four vCPUs missed the kernel's code and data, 600 pages a second. | On a slow link a copy that has been asked for over twice is passed over, and a small cache keeps twice as many. | With the first part alone, such misses fell to 40 to 75 a second. With both, one such view still had 430. |
| A repair's least window of 512 pages filled the links' queues. | A miss took 8 to 18 ms where it takes 3.2, a commit 70 to 110 for 12, and a synced file 2 s. | While exchanges go on, the window starts at 64, and halves when a commit takes twice the quickest. | Windows of 64, 128, 256 and 512 in turn: misses of 4.8, 6.2, 6.9 and 8.1 ms, and 32, 34, 45 and 44 thousand pages a second. |
| Since results go [past the page cache](../data-in-and-out.md), each `cp` read through a new buffer of 1 MiB. It has a real-time priority, so the job's thread on that vCPU waited for each of those pages. | One vCPU alone stood still for 3.4 and 5.1 s, mostly in `clear_page`. The second was vCPU 0 around a power cut, as in the failed run. | A visit reads 32 KiB at a time. | 248 pages fewer for each `cp`, by arithmetic. |

| Build | The longest wait of each run, s |
|---|---|
| Before | 4.5, 5.0 |
| Compression even while the node rents, and windows in turn. Not kept. | 5.9, 4.2 |
| Busy copies kept, and a first rule for the window | 4.0, 3.3 |
| The window grows only after four steady commits | 5.1, 3.3 |
| And the small buffer | 3.2, 3.8 |

Those are seeds 658588 and 11, with four to seven losses in a run. All but the first run and the last row had the log, which costs some time. On new seeds the script then had 3.2 and 3.1 s, and `spare-parity-on-slow-links` 3.0 and 2.8.

**Wrong guesses.** We suspected the lines that a stalled vCPU [now gets behind slow links](../slow-tables.md), and then that renting ends compression. Lines do begin when the cache shrinks, but the kernel's pages were lost without them too.
And a window that grew after any quick commit took the queue of a view's first prefetch for the link's own delay, and went up to 1,024 pages.

**Cost.** Protection came back 7.9 to 8.8 s after a loss with no parity to spare, where it took 7.2 to 10.6. A repair that output waits for does not give way.

**Held output is as it was.** In `slow` it waits 5.4 to 6.9 s: 1.6 to notice, and the rest for about 100,000 pages. In the loss that was looked at, two of the four nodes did all the reading, and one read alone for the last 1.5 s.
All links together carried 100 MB/s, of the 260 that they could. A layout that spreads those reads would be the cure, and was not tried.
