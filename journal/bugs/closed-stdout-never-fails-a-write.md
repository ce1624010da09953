# No write fails when the reader of stdout has gone

It was found by a separate review of pipes, signals and containers.

**How it showed.** A job that ignores SIGPIPE, as Python does, and stops at a failed write, ran on behind `head` until its grace was over. It was killed with 137 before it had saved its work. Locally it ends at once with 0.

**Cause.** The client drops further output and has SIGPIPE sent, but the runner keeps reading its pipe, so no write gets EPIPE.

**Fix.** The order to send SIGPIPE names the stream, and the runner first closes its end of that pipe.

**Cost.** One more write may succeed. Only the first stream to lose its reader is closed, and only if no signal came before. An image must be built again.

**Test.** `tests/defects/results/closed-stdout-never-fails-a-write`.
