# An emptied replica passed for a disk of zeros

**Found by** a separate review of the operator's tools.

**How it showed.** A replica's image and checksums were cut to no length while in use. The guest read zeros, and `--disk` got them with status 0.

**Cause.** The next write made both files long again, and a hole with no checksum is a sound block of zeros.

**Fix.** The checksums' header is read before it is written over. If it is gone, the sync fails, and the replica is given up.

**Cost.** Two small cached reads for each change. A cut between such a read and its write is still missed.

**Test.** `tests/defects/stored/emptied-replica-passes-for-zeros`.
