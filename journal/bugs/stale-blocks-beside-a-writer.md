# Old blocks stayed in a file on stdout to which a script had added a line

**How it showed.** As in [stale-blocks-in-log](stale-blocks-in-log.md), which has the cause, the fix and its cost, but a script
wrote to the file before `attach`. Nothing then tells old blocks from its lines, so `attach` now fails and cuts neither.

**Test.** `tests/defects/job/stale-blocks-beside-a-writer`, on ext4 with `data=writeback` and with no journal.
