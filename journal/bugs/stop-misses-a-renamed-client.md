# `stop` never reaches a client whose folder was renamed

**This bug is open.** It was found by a separate review of the changes to the operator's tools.

**How it showed.** A detached job's state folder was renamed. `exec` worked with the new name, but `stop --force` waited for the client until it was killed. It breaks P71. f15e914 does the same.

**Cause.** From reading: the lock moves with the folder, so `stop` leaves its order there. The client looks for it under the old path.

**Test.** `tests/defects/stored/stop-misses-a-renamed-client`.
