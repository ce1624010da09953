# A container misses a share in `/bin`

**Found by** a separate review of pipes, signals and containers.

**How it showed.** With `--share tool:/bin/tool`, a container whose `/bin` is a folder ran its own `/bin/tool`, with status 0.

**Cause.** `find_bindings` takes a share's path from `/proc/self/mounts`, where the guest's link has made it `/usr/bin/tool`. `/lib` and `/sbin` are such links too.

**Fix.** A share's path is listed as it was given, as an input's is.

**Cost.** None.

**Test.** `tests/defects/programs/container-misses-a-share-in-bin`.
