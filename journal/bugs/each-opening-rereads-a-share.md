# Each opening of a fresh shared file read all of it

**Found by** a separate review of the second fixes to containers, shares and replicas.

**How it showed.** 200 openings of 400 MB took 19 s, against 0.5.

**Cause.** The first fix of [share-misses-mapped-writes](share-misses-mapped-writes.md).

**Fix.** A file of which over 8 MiB were served is checked at most once in ten seconds.

**Cost.** A change to it that leaves its times can take those ten seconds to show.

**Test.** `tests/defects/connectors/each-opening-rereads-a-share`.
