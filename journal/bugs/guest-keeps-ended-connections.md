# The guest keeps forwarded connections that have ended

A separate review of the clients and connectors found it.

**How it showed.** After a suspension or a killed client, an idle connection was still established 90 s later. A server that takes one caller at a time answered nobody again.

**Cause.** From reading: neither the old gateway nor the new one resets it.

**Fix.** Each client notes its open connections in `streams/forwarded`. The next sends an empty segment on each. The guest's acknowledgment draws a reset with the right number (`forward/src/orphans.rs`).
A SYN would do that too, but would call the server if the connection had gone. Asking the guest for its table would need our image.

**Cost.** Two small writes for each connection, which are not synced. A guest that had connections at its suspension spends its snapshot as soon as it is resumed.

**Test.** `tests/defects/connectors/guest-keeps-ended-connections`.
