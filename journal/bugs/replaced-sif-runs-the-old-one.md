# A shared SIF that was replaced still runs as the old one

**Found by** a separate review of pipes, signals and containers.

**How it showed.** The host replaced a shared container file between two commands. 12 s later, `in-container` ran the old build, with status 0.

**Cause.** The loop mount of `open-container` holds the file open for good. A single shared file that is open keeps its old attributes, and those name the opened container. That mount also makes `umount` fail for a `--disk` with a SIF that was used.

**Fix.** A SIF that is not on the guest's root disk is copied there, and the copy is mounted. The file is opened before its attributes are read, which makes them the host's.
A single shared file keeps its node, so the nanoseconds of its time of change now count its replacements. That shows a new build with the old size and time.

A mount that lasts only as long as its commands would need no copy. It was weighed and not built: at the job's end, nothing could tell whether a link may have led into that container.

**Cost.** A shared SIF takes its size on the guest's disk, as one given with `--container` does. Copying 200 MB took 1.0 s, in one run on a local node. The fix needs an image that is built again.

**Test.** `tests/defects/programs/replaced-sif-runs-the-old-one`, and `container-is-known-by-its-bytes` beside it.
