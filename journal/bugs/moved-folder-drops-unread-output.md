# A refused pipe deletes the output that a hangup saved

**Found by** a separate review of the fixes to pipes and signals.

**How it showed.** After a hangup and a suspension, the state folder is moved to another file system. `resume | cat` is refused, and names an offset. A file then gets the rest with status 0, but 64 kB before that offset have reached nobody.

**Cause.** From reading: `unread::pass_on` removes the saved bytes of a stream that is in doubt. A copied folder is in doubt too.

**Fix.** No bytes are taken back from a pipe any more. Their loss is [recorded and told](hangup-loses-unread-output.md), which has the cost.

**Test.** `tests/defects/results/moved-folder-drops-unread-output`.
