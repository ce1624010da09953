# A detached job's `attach` takes the next run for its own

**Found by** a separate review of the changes to the client.

**How it showed.** A job had exited with 3, and its `attach` was behind a slow reader when the folder was used again. It exited with the second job's 0, and marked that job's logs as read, so a third run deleted them.
SIGTERM to such an `attach` ends the second job, and `logs --follow` waits for that job.

**Cause.** From reading: `detach::attach` does not [bind its folder to its run](old-client-ends-the-next-run.md), and a new run does not heed `attach.lock`.

**Fix.** None yet.

**Test.** `tests/defects/results/next-run-gives-attach-its-status`.
