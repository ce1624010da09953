# A `stop` that cannot write its folder strands a snapshot

**This bug is open.** It was found by a separate review of the changes to the operator's tools.

**How it showed.** The disk under a suspended guest's state folder was full, and `stop` exited with 125. `status` still offered `resume`, but every node refused that, also after a restart. It breaks P63.
A `stop` that is killed just after it has written `--disk` leaves a guest that can be resumed, but whose run then takes that file for changed. f15e914 does the same.

**Cause.** From reading: `stop_nodes` tells the nodes of the end even if it could not note `Ending`. And `save_suspended_disk` does not note the file's new digest.

**Test.** `tests/defects/stored/full-folder-strands-a-snapshot`.
