# A job that left a polling server or `tail -f /dev/null` exited 125

**How it showed.** `sh -c 'tail -f /dev/null &'` took the whole grace and exited 125. So did a server that polls with a time limit, if
it held the command's output.

**Cause.** Both wake on a timer, so [the runner](bug-lingering-writer-killed.md) took them for writers that had not finished.

**Fix.** `tail -f /dev/null` is known by its arguments, and is at rest. A writer that listens on a socket, sleeps only where a caller
could wake it, and has kept waking to do little for the whole grace, is a daemon. One that has never woken still fails the run.

**Test.** `tests/defects/job/polling-server-fails-the-run`, and `daemons_that_keep_waking_do_not_fail_the_job`.

**Cost.** Such a server still takes the whole grace. What it would have printed later [is lost](bug-looping-opener-killed.md), as any daemon's is.
