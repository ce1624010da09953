# A file on stdin that had been moved was read again

**Found by** a separate review of the changes to the client.

**How it showed.** A job's stdin was moved to another disk between two clients, and then appended to. `--new-stdin` gave the job its first 5.9 MB again, with status 0.

**Cause.** The record kept the old inode, so the changed file passed for another.

**Fix.** A client that goes on with a moved file records it anew.

**Cost.** That client reads the file once more, for its digest.

**Test.** `tests/defects/results/moved-stdin-is-read-again`.
