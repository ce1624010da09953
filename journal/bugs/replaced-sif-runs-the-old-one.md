# A shared SIF that was replaced still runs as the old one

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** The host replaced a shared container file between two commands. 12 s later, `in-container` ran the old build, with status 0.

**Cause.** The loop mount of `open-container` holds the file open for good. A single shared file that is open keeps its old attributes, and those name the opened container. That mount also makes `umount` fail for a `--disk` with a SIF that was used.

**Fix.** None was tried.

**Test.** `tests/defects/programs/replaced-sif-runs-the-old-one`, an expected failure.
