# A writer that waited for its child was killed, and the run exited 0

**How it showed.** `(cat pipe &>got; cat got) &` outlived the command, while a process of another session was yet to write to that pipe. Its output never came. So it was with a connection.

**Cause.** [The runner](resting-writer-killed.md) asked only the writer whether it was fed. That held no pipe, and it and its child were both at rest.

**Fix.** What feeds a writer's descendant counts too.

**Test.** `writer_that_another_session_feeds_is_waited_for` in the acceptance tests.

**Cost.** A server that holds the output, and whose child reads a pipe or has a connection, now [keeps other processes from counting as daemons](workers-pipe-fails-the-run.md).
