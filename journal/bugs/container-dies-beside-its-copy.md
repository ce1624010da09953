# A job in a shared container died beside an exact copy

**Found by** a separate review of the second fixes to containers, shares and replicas.

**How it showed.** After `resume` it exited with 126.

**Cause.** That of [linked-container-goes-stale](linked-container-goes-stale.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `tests/defects/programs/container-dies-beside-its-copy`.
