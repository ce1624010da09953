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

**It is not gone.** In a whole run of the tests at 07cf3845, on seed 658588, vCPU 0 stood still for 6.1 s after one node's power cut. Three runs of nearly the same code had worst waits of 3.7, 3.9 and 4.6 s.
That record has not been examined. Since [programs get lines behind slow links](../slow-tables.md), a vCPU that has fallen behind there no longer falls back to pages, which is one thing to rule out. The script stays in the gate.
