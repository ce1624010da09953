# A stdin that could not be read stopped the client, even if COMMAND never read it

**How it showed.** `spanvm run -- true </` exited with 125, where `true </` succeeds. So did `exec`, and a stdin that was open only for writing.

**Cause.** The client reads ahead, and [a failed read is no end](stdin-error-passes-for-its-end.md).

**Fix.** For these two kinds no read can ever succeed, and the client knows so before the start. It reads nothing, and the runner gives COMMAND a stdin of the same kind. So COMMAND gets the very error that it would get locally, if it reads.

**Test.** `tests/defects/job/unread-stdin-stops-client`, and `stdin_that_can_never_be_read_fails_only_a_command_that_reads_it`.

**Cost.** The runner has one more kind of record, which an older image refuses.

**Left.** A stdin that fails on the way, such as a connection that is reset, still stops the client with 125, as its other errors do. Nothing is lost, and `attach </dev/null` goes on. A pipe cannot carry an error, and Linux does not tell
that a process polls one, so holding the error back would hang such a reader.
A socket in the pipe's place could carry a reset, but `/dev/stdin` cannot be opened on a socket, and many programs are given that name. Ending the input and failing the job only if it read to that end does not work either: the runner cannot see a read that returns nothing. Both were weighed, and not built.
