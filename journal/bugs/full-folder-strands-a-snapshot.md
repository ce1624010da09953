# A `stop` that cannot write its folder strands a snapshot

**Found by** a separate review of the changes to the operator's tools.

**How it showed.** The disk under a suspended guest's state folder was full, and `stop` exited with 125. `status` still offered `resume`, but every node refused that, also after a restart. It breaks P63.
A `stop` that is killed just after it has written `--disk` leaves a guest that can be resumed, but whose run then takes that file for changed. f15e914 does the same.

**Cause.** From reading: `stop_nodes` tells the nodes of the end even if it could not note `Ending`. And `save_suspended_disk` does not note the file's new digest.

**Fix.** `stop` saves the run's record before it touches a suspended guest or its disk, and fails if it cannot.

**Cost.** One more synced file. A disk that fills just after that, or a kill, still has the effects above. The snapshot was to be given up, and no write is lost.

**Test.** `tests/defects/stored/full-folder-strands-a-snapshot`.
