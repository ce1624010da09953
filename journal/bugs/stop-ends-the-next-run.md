# `stop` ended the next run in the same folder

**Found by** a separate review of the changes to the operator's tools.

**How it showed.** A script ran one job after another in one state folder. `stop` ended the first, and then waited for the next one's client. When that job was suspended, it gave the snapshot up.

**Cause.** It waited for the folder to have no client, and did not look at whose run was in it.

**Fix.** It [binds the folder to its run](old-client-ends-the-next-run.md), as a client does, and is done once another is there.

**Cost.** None.

**Test.** `tests/defects/stored/stop-ends-the-next-run`.
