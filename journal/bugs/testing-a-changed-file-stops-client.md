# Testing a shared file that changes stops the client

**This bug is open.** A separate review of the clients and connectors found it.

**How it showed.** Polling `[ -x FILE ]` through two changes on the host gave 125. Nothing is lost.

**Cause.** From reading: a lookup that succeeds does not end a thread's refusal.

**Fix.** None was tried. If it did, a second change within one call would reach the job as an error, which it would take for an answer.

**Test.** `tests/defects/connectors/testing-a-changed-file-stops-client`, an expected failure.
