# A shared file that was rewritten within a second kept its old bytes

**Found by** a separate review of the clients and connectors.

**How it showed.** On a file system with whole seconds, the job read `k=21` 13 s after the host wrote `k=31`.

**Cause.** The size and both times were the same.

**Fix.** That of [share-misses-mapped-writes](share-misses-mapped-writes.md).

**Cost.** The same.

**Test.** `tests/defects/connectors/share-misses-writes-in-one-second`.
