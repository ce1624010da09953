# One of two `stop` commands failed

**Found by** a separate review of the last fixes.

**How it showed.** Two were given at once for one state folder. One exited with 125 and "cannot write stop.json: No such file or directory". The other ended the job.

**Cause,** as read. `save_json` writes both requests to `stop.draft`, and the second rename finds it gone.

**Fix.** None yet.

**Test.** `tests/defects/stored/two-stops-at-once`.
