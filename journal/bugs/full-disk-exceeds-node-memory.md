# On a full disk, a node holds more than its `--node-memory`

**How it showed.** [A disk filled just before a failover](disk-fills-before-its-claim.md), on a node that lacked only a little. It went on with more RAM than it was allowed, and said so in its log.

**Cause.** A pool whose file could not grow took an overdraft of a sixteenth of its budget, or 16 MiB if that was more. It was meant for bursts of undo and of messages, which no view plans for.

**Fix.** There is no overdraft. Parity that does not fit is no longer made. What the file lacks of the room for a burst is kept free within the budget, at the expense of copies, and an epoch may then
change only half as many pages as its room for undo holds whole. No plan changes, so whatever fitted still does. If a burst takes even that, the node [waits for its disk](spill-fails-in-a-rebuild.md).

**Test.** `tests/defects/cluster/full-disk-exceeds-node-memory`, which also reads the node's dials. `full_file` and `room_for_a_burst_that_the_file_lacks_is_kept_within_the_budget` in `memory`.

**Cost.** Only a node whose folder has less than that sixteenth to spare caches less and commits more often. With folders of 1 MiB, budgets of 177 to 300 MiB and a guest of 512 MiB that
rewrote all of its memory through a loss, 3 of 10 runs took the overdraft before. Of 20 runs now, none spilled a page or waited. On a busy machine they did between a tenth more and a quarter less work.

Shorter epochs alone were tried, with copies that give way only when the pool is empty. One run of six then froze, as did one of six with neither.

**What is left.** A burst that is larger than all the room which copies can give up freezes a guest that cannot spare the node, until its disk has room.
