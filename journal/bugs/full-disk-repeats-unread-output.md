# A full disk repeats the output that a hangup saved

**Found by** a separate review of the fixes to pipes and signals.

**How it showed.** After a hangup, `attach >>log` met a full disk and exited with 125. With room again, it exited with 0, and the log had 208,136 lines for 200,000. A kill during that write to a pipe repeats bytes too, if a file is next.

**Cause.** From reading: `unread::pass_on` keeps no count of what it has written, and relies on the doubt that it leaves. For a file, that doubt has ended by the time `pass_unread` looks at it, so all the saved bytes are written again.

**Fix.** No bytes are taken back from a pipe any more. Their loss is [recorded and told](hangup-loses-unread-output.md), which has the cost.

**Test.** `tests/defects/results/full-disk-repeats-unread-output`.
