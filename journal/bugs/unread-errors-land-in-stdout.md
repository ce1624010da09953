# Unread stderr comes back as stdout

**Found by** a separate review of the fixes to pipes and signals.

**How it showed.** A user quits `attach 2>&1 | less` of a detached job. The next `attach >results` exits with 0, and the file has 3,000 lines of stderr.

**Cause.** From reading: both streams have one pipe, and `unread::save` gives all that is in it to the first, which is stdout. Any client of a job with two streams can do this.

**Fix.** No bytes are taken back from a pipe any more. Their loss is [recorded and told](hangup-loses-unread-output.md), which has the cost.

**Test.** `tests/defects/results/unread-errors-land-in-stdout`.
