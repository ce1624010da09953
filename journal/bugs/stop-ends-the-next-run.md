# `stop` ends the next run in the same folder

**This bug is open.** It was found by a separate review of the changes to the operator's tools.

**How it showed.** A script ran one job after another with one `--state`. `stop` ended the first, and then waited all through the second. When that was suspended, `stop` gave its snapshot up. It breaks P63 and P128. f15e914 does the same.

**Cause.** From reading: `stop_in_folder` looks every 100 ms whether the folder has a client, and the next `run` takes the lock sooner. Once that client has gone, `stop_as_client` ends whichever run the folder holds, since the id is never compared. A hangup of that client would do too.

**Test.** `tests/defects/stored/stop-ends-the-next-run`.
