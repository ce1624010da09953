# A replica whose files were emptied passed for a disk of zeros

**Found by** a separate review of the operator's tools.

**How it showed.** One live replica's image and checksums were truncated to nothing. The guest read zeros, `--disk` got them with status 0, and the good replicas were freed.

**Cause.** The next change made both files long again, and a hole in the table is the checksum of zeros. Only the files' inodes were watched.

**Fix.** A file that is shorter than it was is neither read nor written, so the replica is given up. A check before each write would not do alone, since the cut can come
between the two. So the file of checksums is kept longer than any write reaches, and its length is checked after each read. Its header must also have the stamp that its
writer left there, which catches files that are wiped at full length, or overwritten in place by a backup.

**Cost.** An `fstat` for each read and write, and a read of the cached header for each read of the table. These were not timed. The file of checksums is up to 64 KiB longer,
as a hole. A cut that spares the header, in the instant in which that file grows by such a step, would still go unseen.

**Test.** `tests/defects/stored/emptied-replica-passes-for-zeros`, and `copy_whose_files_are_emptied_or_put_back_in_use_is_given_up`.
