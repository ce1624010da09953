# A writer that seemed to be at rest was killed, and the run exited 0

**How it showed.** Each of these outlived the command with its stdout, and its output never came.

1. A program in `recv` on a socket with `SO_RCVTIMEO`.
2. One that waited for the job's stdin in `poll`, `select` or `epoll`, with no time limit.
3. `(setsid work &>/dev/null; echo late) &`, without `--out`.
4. `(word=$(sleep 3 2>&1 & echo late); echo $word) &`.
5. A reader of `<(setsid work)`, without `--out`.

**Cause.** [The runner](lingering-writer-killed.md) saw only the time limits in a call's arguments, and knew only `read` as a wait for input. It did not
follow a child into another session, nor a pipe that had no name and was not stdin. And it killed an idle `sleep` together with whatever waited for the end of its pipe, unless that was a filter.

**Fix.** It asks the socket for its limit, and reads which descriptors are polled. The descendants of a watched process are watched, and any pipe that a writer reads is a feed. Idle sleeps
are killed first, and what they set free is waited for.

**Test.** `tests/defects/job/resting-writer-killed`, and `writer_that_waits_for_a_child_in_another_session_or_for_an_orphan_is_waited_for` in the acceptance tests.

**Cost.** A process that holds the output and waits in one of the first two ways for longer than the grace now gives 125. A process under `setsid` is a daemon
by that alone only once the watched process that started it has ended.
