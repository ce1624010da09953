# A kept disk gives a mounted folder as an empty one

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** A job mounted its `--disk` at `/mnt`, and linked that into `/job/out`. `cp` from the kept disk gave an empty folder, with status 0. The files were still on the `--disk`.

**Cause.** `salvage` knows only the mount points of shares, by their mode.

**Fix.** None was tried.

**Test.** `tests/defects/results/kept-disk-empties-a-mounted-folder`, an expected failure.
