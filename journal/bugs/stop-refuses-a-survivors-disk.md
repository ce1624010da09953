# `stop` cannot write the disk of a pair's survivor back

**This bug is open.** It was found by a separate review of the changes to the operator's tools.

**How it showed.** One of a pair was evicted, and `status` said that the other "holds all of the guest". `stop` was refused. `stop --force` ended the guest and exited with 125, since it "may have gone on" with the evicted node.
The client had said that any `--disk` would be saved. It takes `--stale`, and so do the results. f15e914 cannot evict one of a pair.

**Cause.** From reading: neither `Dismissal` nor the proof of the newest copy knows of the warrant, which bars the evicted node from going on.

**Test.** `tests/defects/stored/stop-refuses-a-survivors-disk`.
