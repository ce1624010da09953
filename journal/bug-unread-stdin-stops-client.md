# A stdin that fails stops the client, even if COMMAND never reads it

**Open.** No answer is wrong. `attach </dev/null` goes on.

**How it showed.** `spanvm run -- true </` exits with 125, where `true </` succeeds.

**Cause.** The client reads ahead, and [a failed read is no end](bug-stdin-error-passes-for-its-end.md).

**Weighed, and not built.** To hold the error until COMMAND wants more, the runner must know that somebody waits on the pipe, and Linux does not tell that. To hold it until the job ends hangs every COMMAND that does read.

**Test.** `tests/defects/job/unread-stdin-stops-client`, an expected failure.
