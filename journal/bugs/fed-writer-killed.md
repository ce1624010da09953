# A writer that waited for another session was killed, and the run exited 0

**How it showed.** `setsid sh -c 'sleep 3; echo late' 2>/dev/null | cat &` printed nothing. So did a client that waited for the
answer of a server in the guest.

**Cause.** [The runner](lingering-writer-killed.md) watched only the sessions of writers. The reader was at rest, and what fed
it passed for a daemon.

**Fix.** Once a job's writer has a pipe on its stdin, a named pipe or a connected socket, every session is watched.

**Test.** `leftovers::writer_that_another_session_feeds_is_waited_for` in the acceptance tests.

**Cost.** A job that leaves such a writer, and a polling daemon beside it, takes `--grace` longer and exits 125.
