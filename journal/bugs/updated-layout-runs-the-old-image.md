# An OCI layout that was updated still runs its old image

**Found by** a separate review of pipes, signals and containers.

**How it showed.** A shared layout got new blobs and a new `index.json` between two commands. 12 s later, `in-container` ran the old image, with status 0.

**Cause.** `open-container` knows a layout by the inode, size and time of its top folder, and such an update changes none of them.

**Fix.** A layout is known by its folder and the digest of its index. That takes a new image.

**Cost.** None.

**Test.** `tests/defects/programs/updated-layout-runs-the-old-image`.
