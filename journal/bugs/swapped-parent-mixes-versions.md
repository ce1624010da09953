# A folder below a swapped one passed for the same

**Found by** a separate review of the second fixes to containers, shares and replicas.

**How it showed.** A job got the old index and the new shard, with status 0.

**Cause.** Each folder was judged alone.

**Fix.** A folder keeps its node only if its parent has.

**Cost.** None.

**Test.** `tests/defects/connectors/swapped-parent-mixes-versions`.
