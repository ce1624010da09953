# A node whose folder was renamed exits when its guest ends

**This bug is open.** It was found by a separate review of the fixes to pairs and room.

**How it showed.** The folders of a cluster's nodes were renamed under a job, which [went on](suspend-halts-a-renamed-run.md) and ended well. Every node then exited with 125, and left no reason in `node.log`.
So `--disk` was not written back, and the run ended with 125. The replicas stay in the renamed folders.

**Cause.** From reading: only the present life follows the folder. The next one starts from `--state` as it was given, and confinement does not let it make that path.

**Fix.** None was tried. What the next life starts from is sealed as this one begins, so the name would have to go through the pipe that carries the key.

**Test.** `tests/defects/stored/renamed-node-exits-with-the-disk`, an expected failure.
