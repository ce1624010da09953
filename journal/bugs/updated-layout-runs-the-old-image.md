# An OCI layout that was updated still runs its old image

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** A shared layout got new blobs and a new `index.json` between two commands. 12 s later, `in-container` ran the old image, with status 0.

**Cause.** `open-container` knows a layout by the inode, size and time of its top folder, and such an update changes none of them.

**Fix.** None was tried.

**Test.** `tests/defects/programs/updated-layout-runs-the-old-image`, an expected failure.
