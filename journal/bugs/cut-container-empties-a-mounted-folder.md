# After a cut, a folder that a container had mounted is given as an empty one

**This bug is open.** A separate review of the fixes to containers found it.

**How it showed.** A COMMAND in a `--container` mounted its `--disk` at `/job/out`, and synced its work. After `stop --force`, the `cp` that the client advises gave no file, with status 0. Without the container it exits with 125. It breaks P162, and is no regression.

**Cause.** The mounts of such a COMMAND are [marked only at its end](kept-disk-empties-a-mounted-folder.md), which a cut never reaches.

**Test.** `tests/defects/results/cut-container-empties-a-mounted-folder`.
