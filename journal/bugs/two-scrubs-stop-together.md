# Two scrubs stopped their nodes at once

**Found by** a separate review of the last fixes.

**How it showed.** The spill files of two of four nodes were overwritten within 0.2 s. Both nodes exited, and an idle guest with two parities was lost, although nothing had needed a page. With 0.5 s between them, it went on as a pair.

**Cause,** as read. [Two commits](scrub-stops-a-node-beside-a-loss.md) show that every member outlived the find, but not that it will stay. Both scrubs see the same commits, and neither asks the log to be excused. It was so before that fix too.

**This bug is open.** No fix was tried. The scrub could ask to be excused, as a node does that is told to stop, since the log excuses one at a time.

**Test.** `tests/defects/cluster/two-scrubs-stop-together`.
