# A kept disk gives a mounted folder as an empty one

**Found by** a separate review of pipes, signals and containers.

**How it showed.** A job mounted its `--disk` at `/mnt`, and linked that into `/job/out`. `cp` from the kept disk gave an empty folder, with status 0. The files were still on the `--disk`.

**Cause.** `salvage` knows only the mount points of shares, by their mode.

**Fix.** A thread of the runner follows the guest's mounts, and sets a flag on each inode of the root disk that one covers. It clears the flag when the mount goes. `salvage` reports such an inode, and follows no path through it.
A list of paths would need room on a disk that may be full, and would miss a move. A mode would show after the `umount`.

The mounts of a COMMAND in a container are [followed too](cut-container-empties-a-mounted-folder.md).

**Cost.** One commit of the root disk's journal for each mount and unmount on it. Shares and the system's own mounts need none.

**Test.** `tests/defects/results/kept-disk-empties-a-mounted-folder`, and `cut-disk-empties-a-mounted-folder` beside it.
