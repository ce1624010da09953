# A client that cannot reach the devices' node waits in silence

**This bug is open.** A separate review of the clients' record under faults found it.

**How it showed.** Everything stood still, and `status` blamed a missing client.

**Cause.** From reading: streams go only to that node.

**Fix.** None was tried. Any member could relay them.

**Test.** `tests/defects/stalls/client-cut-from-the-devices`, an expected failure.
