# A slow `attach` took the next run's status

**Found by** a separate review of the changes to the client.

**How it showed.** A detached job had exited with 3, and its `attach` was behind a slow reader while the folder was used again. It exited with the second job's 0, and marked that job's logs as read, so a third run deleted them.

**Cause.** It read the folder's record afresh at its end, whichever run that was.

**Fix.** It [binds the folder to its run](old-client-ends-the-next-run.md), and exits with 125 if another is there. Its signals reach no other run either.

**Cost.** That `attach` does not give its job's status. The first run is in the folder's `kept-ID`.

**Test.** `tests/defects/results/next-run-gives-attach-its-status`.
