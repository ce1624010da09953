# A fresh shared file was read again every ten seconds

**Found by** a separate review of shares.

**How it showed.** Opening a file of 400 MiB and reading one byte made the client read all that the job had touched, while every other shared file waited.

**Cause.** A file that changed in the last ten minutes [may change again and keep its times](share-misses-mapped-writes.md), so each opening checked its digests, under the lock of all shares.

**Fix.** The first opening of a file of over 8 MB waits out one tick of the file system's clock, and makes sure that it has no writer. Any later write or store then moves its times, so it is never checked again.
What is still checked is read with no lock held.

**Cost.** That opening takes 20 ms. Where times have whole seconds, the tick is 2 s, so only files of over 800 MB are settled. tmpfs and overlays may never write back, and are checked as before.

**A write that is under way** moves the times only as it begins, so a separate review saw that a file could settle during one, and the job then kept old bytes.

| Option | |
|---|---|
| Ask for the file's last hole | Taken at first. On ext4 that waits for the inode's lock, but a direct overwrite shares the lock, and other file systems need not take it. |
| Check again after ten seconds | It would read the file again, and miss a longer write. |
| **Take a read lease, and give it back at once** | Linux grants one only while nobody has the file open or mapped for writing, so the sync went too. |

A lease is refused on another user's file, and may be by a file server. Such a file does not settle. Until it is ten minutes old, and once after that, an opening checks what the job has had of it, while other files are served.

**Test.** `tests/defects/stalls/fresh-share-is-read-again`. `connectors/share-misses-mapped-writes` and `share-misses-writes-in-one-second` show, like `share-misses-a-write-under-way`, that changes are still seen.
