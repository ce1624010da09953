# `stop` goes on to the next run in its folder

**Found by** a separate review of the changes to the client.

**How it showed.** A script ran twelve jobs in turn in one folder. A `stop` of the first returned only after the last. If a later job's client leaves on a hangup, that `stop` ends the job.

**Cause.** From reading: `stop_in_folder` looks for a client ten times a second, and then takes whatever run it finds. It does not [bind the folder to its run](old-client-ends-the-next-run.md).

**Fix.** None yet.

**Test.** `tests/defects/stored/stop-goes-on-to-the-next-run`.
