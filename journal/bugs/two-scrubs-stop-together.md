# Two scrubs stopped their nodes at once

**Found by** a separate review of the last fixes.

**How it showed.** The spill files of two of four nodes were overwritten within 0.2 s. Both nodes exited, and an idle guest with two parities was lost, although nothing had needed a page. With 0.5 s between them, it went on as a pair.

**Cause,** as read. [Two commits](scrub-stops-a-node-beside-a-loss.md) show that every member outlived the find, but not that it will stay. Both scrubs see the same commits, and neither asks the log to be excused. It was so before that fix too.

**Fix.** The scrub asks the log to be excused, as a node does that is told to stop, and the log excuses one member at a time. The two commits follow the excuse.
A node that is told to stop is excused only if the rest could save a snapshot. That does not hold for damage, or a node among small folders would keep it until a rebuild read it, as a second loss.

**Not taken:** turns by the epoch's number, which need no message. A thread that is late between its look and its exit would stop in another's turn.

**Test.** `tests/defects/cluster/two-scrubs-stop-together`.
