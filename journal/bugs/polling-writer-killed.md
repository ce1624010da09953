# Output was cut short with status 0, because its writer listened on a socket

**How it showed.** A process outlived the command, held its stdout, listened on a socket, and polled. It was killed after the grace, even
while it printed a line at every poll, and the run exited 0.

**Cause.** A rule that was meant for [polling servers](polling-server-fails-the-run.md) took it for a daemon.

**Fix.** That rule is gone. If there is a writer, and anything that is watched is awake when the grace ends, the run fails.

**Test.** `tests/defects/job/polling-writer-killed`.

**Cost.** A server that polls and holds the output gives 125 again.
