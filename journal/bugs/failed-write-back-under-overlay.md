# On overlayfs, a disk that failed writes still lost spilled pages

**How it showed.** A separate review ran [failed-write-back-loses-pages](failed-write-back-loses-pages.md) with the node's folder on overlayfs, as in a container. Pages could not be read back, in 3 runs of 3.

**Cause.** overlayfs reports `sync_file_range` as done, and does not pass it on. So frames left RAM before the disk had them.

**Fix.** There the pager uses `fdatasync`.

**Test.** `tests/defects/cluster/failed-write-back-under-overlay`.

**Cost.** On overlayfs, each batch of spilled pages waits for the journal and for a flush of the disk's cache. That was not measured. A volume for the node's folder avoids it.
