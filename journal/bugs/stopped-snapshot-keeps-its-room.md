# A snapshot that `stop` has given up keeps its room

**This bug is open.** It was found by a separate review of the changes to the operator's tools.

**How it showed.** After `stop` of a suspended job, every node still had its share, which can never be resumed. The client speaks only of the kept disk. The shares are as large as the guest's memory and parity, and stay until `rm`. f15e914 does the same.

**Cause.** From reading: only `replicas::discard` removes them, and `free_replicas` skips that for a run that holds results, as every stopped job does.

**Test.** `tests/defects/stored/stopped-snapshot-keeps-its-room`.
