# After a cut, a folder that a container had mounted is given as an empty one

**Found by** a separate review of the fixes to containers.

**How it showed.** A COMMAND in a `--container` mounted its `--disk` at `/job/out`, and synced its work. After `stop --force`, the `cp` that the client advises gave no file, with status 0. Without the container it exits with 125. It breaks P162, and is no regression.

**Cause.** The mounts of such a COMMAND are [marked only at its end](kept-disk-empties-a-mounted-folder.md), which a cut never reaches.

**Fix.** The thread that follows the guest's mounts follows those of such a COMMAND too, from when its namespace is held. What they cover at its end stays marked, so a kept disk does not give an empty `/mnt` either.

**Cost.** One commit of the root disk's journal for each such mount on a path that the guest has too.

**Test.** `tests/defects/results/cut-container-empties-a-mounted-folder`.
