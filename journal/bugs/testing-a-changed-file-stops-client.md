# Testing a shared file that changes stops the client

**Found by** a separate review of the clients and connectors.

**How it showed.** Polling `[ -x FILE ]` through two changes on the host gave 125. Nothing is lost.

**Cause.** A lookup that succeeds does not end a thread's refusal.

**Fix.** A walk asks for a file's attributes once. So when a thread has been told them, its next such request may be refused afresh. An opening still may not be, since it can belong to the same call, and the job would take the error for an answer.

**Cost.** None. Two changes within one call still stop the client.

**Test.** `tests/defects/connectors/testing-a-changed-file-stops-client`.
