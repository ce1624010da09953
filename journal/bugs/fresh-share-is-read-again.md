# A fresh shared file was read again every ten seconds

**Found by** a separate review of shares.

**How it showed.** Opening a file of 400 MiB and reading one byte made the client read all that the job had touched, while every other shared file waited.

**Cause.** A file that changed in the last ten minutes [may change again and keep its times](share-misses-mapped-writes.md), so each opening checked its digests, under the lock of all shares.

**Fix.** The first opening of a file of over 8 MB waits out one tick of the file system's clock, and has its dirty pages written back. Any later write or store then moves its times, so it is never checked again.
What is still checked is read with no lock held.

**Cost.** That opening takes 20 ms and a sync. Where times have whole seconds, the tick is 2 s, so only files of over 800 MB are settled. tmpfs and overlays may never write back, and are checked as before.

**Test.** `tests/defects/stalls/fresh-share-is-read-again`. `connectors/share-misses-mapped-writes` and `share-misses-writes-in-one-second` show that changes are still seen.
