# A job that left two harmless daemons exited 125

**How it showed.** One was a server at rest, which held stdout and a pipe by which it wakes itself. The other kept waking in a session of its own.

**Cause.** [Any pipe that a writer reads](resting-writer-killed.md) had come to count as a feed, so every session was waited for, and no process could be a daemon.

**Fix.** A pipe that has no name and no other holder is no feed. [One that a server shares with its own workers](workers-pipe-fails-the-run.md) still is, since that errs on the loud side.

**Test.** `tests/defects/job/self-pipe-fails-the-run`.

**Cost.** For each such pipe, each look lists the descriptors of the other processes. That adds 1 s to a job that leaves 32 writers with a pipe each, 3.5 s with 128, and 30 s with 384.
