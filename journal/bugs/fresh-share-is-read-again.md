# A fresh shared file was read again every ten seconds

**Found by** a separate review of shares.

**How it showed.** Opening a file of 400 MiB and reading one byte made the client read all that the job had touched, while every other shared file waited.

**Cause.** A file that changed in the last ten minutes [may change again and keep its times](share-misses-mapped-writes.md), so each opening checked its digests, under the lock of all shares.

**Fix.** The first opening of a file of over 8 MB waits out one tick of the file system's clock, and has its dirty pages written back. Any later write or store then moves its times, so it is never checked again.
What is still checked is read with no lock held.

**Cost.** That opening takes 20 ms and a sync. Where times have whole seconds, the tick is 2 s, so only files of over 800 MB are settled. tmpfs and overlays may never write back, and are checked as before.

**A write that is under way** moves the times only as it begins, so a separate review saw that a file could settle during one. Settling now asks for the file's last hole, which on ext4 waits for the inode's lock.
In a trial with one `pwrite` of 400 MiB, the last byte was old without that call and new with it, twice each. A direct overwrite shares the lock, and no other file system was tried, so those stay **open**.
A second check after ten seconds would read the file again, and miss a longer write.

**Test.** `tests/defects/stalls/fresh-share-is-read-again`. `connectors/share-misses-mapped-writes` and `share-misses-writes-in-one-second` show that changes are still seen.
