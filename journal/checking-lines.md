# Checking coherence by the line

**The problem.** Lines are a second way to hold memory, with its own directory, undo and grace periods. They could not be on by default until every check of pages saw them too.
All figures here are from a machine of 32 cores that other work had loaded to between 25 and 155.

## The audit

A node's log has a checksum for each handover. A page that was served by lines comes back changed, although no node ever held it for writing.

| Option | |
|---|---|
| Forget a page's checksum when one of its lines is written. | It would miss just the lost write that we fear. Not built. |
| Log 64 checksums with each page. | Entries would be ten times as long. Not built. |
| **Follow the page's checksum through its lines.** | Chosen. A CRC is linear, so a line's old and new checksums give the change in its page's. |

The reverse does not work, so the first gain of a line after its page was written whole is judged only by the simulator.

## Reaching lines

At first `eager` let any page be bought. Nobody recalls the pages of gathered vCPUs, so they soon had them all, and the gathered `memory` program requested 8,385 lines in a run.
Now three pages in four stay on lines, and it requested 94,390. The fourth still changes between the two grains.

A missing grace period does harm only if a worker is preempted between finding a line and using it. So that planted bug also makes a worker sleep there, and the sleep can be switched on alone.

## A stall, and two wrong guesses

Once in about ten runs, `thrashing-lines` failed: no record was confirmed for 5.45 s, of which a failover took 1.7 s. Six of eight vCPUs printed nothing for two seconds or more.

We feared a lost wake-up, but the audit showed misses being served all along, never more than 10 ms apart. We then blamed load control, since just as many vCPUs ran well as there were cores. But timing
each vCPU's waits showed none starved of a core, so the mend that we had written for that was thrown away.

The timing did show vCPUs at 40,000 instructions a second, where a miss took 4 ms. Ticks are [spaced](slow-links.md) by 50,000 instructions, so they came a second late, and Linux could not take
the CPU from the counter. Now each miss of a program on a gathered vCPU counts as 1,000 instructions. We reproduced the conditions with round trips of 3 ms and no deep runahead, twice for each:

| Gap between two lines of output of a vCPU, by the guest's clock | Before | After |
|---|---|---|
| 90th percentile | 0.89 s, 0.96 s | 0.32 s, 0.45 s |
| Longest | 3.57 s, 3.62 s | 2.23 s, 2.86 s |

The gathered scenarios first left out slow links. A separate review found that weaker, and with them `line-linux` failed four seeds of seven on a loaded machine. They are back, and
[a miss on a slow link now takes its page](lines.md#line-or-page). Two more failures on quiet machines turned out not to be about lines: [a chain of long epochs](disk-completion.md), and [frames lost at views](forwarding.md#frames-that-a-view-loses).

**What is left.** `spread-line-linux` failed once, with a pause of 5.7 s, when the machine's load was 155. Its audit shows steady progress. Spread Linux is slow on lines that it should have bought, and has little slack.
`line-linux` failed once too, with a stall of 5.3 s at a load of 110. Nine views came within three seconds, and each began with no lines: a new view requests the busiest pages of the last, but not its lines.
