# A node whose folder was renamed exits when its guest ends

**Found by** a separate review of the fixes to pairs and room.

**How it showed.** The folders of a cluster's nodes were renamed under a job, which [went on](suspend-halts-a-renamed-run.md) and ended well. Every node then exited with 125.
So `--disk` was not written back, and the run ended with 125. The replicas stayed in the renamed folders.

**Cause.** Only the present life followed the folder. The next one started from `--state` as it was given, found nothing there, and took the folder for replaced.

**Fix.** Each life leaves the folder open across `exec`. If the given name leads nowhere, the next life asks the kernel for that descriptor's name, and takes it if it leads to the folder that the node is confined to.
A folder that was removed, or whose name another folder has taken, still ends the node.

**Cost.** One descriptor.

**Test.** `tests/defects/stored/renamed-node-exits-with-the-disk`.
