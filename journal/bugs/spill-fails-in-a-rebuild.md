# A spill file that failed for a moment during a rebuild lost the guest

**How it showed.** One of four nodes was killed. After the failover, writes to another's spill file failed. That node exited, which was a second loss.

**Cause.** Every error of the file ended the process, though a page that cannot be written is still in RAM, and one that cannot be read may be readable later.

**Fix.** In a guest with protection, a thread that cannot grow, read or write the file tries again, and the node's log says why. To the others that is a hung worker. So the log decides: the node is
evicted if the guest can spare it, and otherwise the guest is frozen until the disk is mended.

**Test.** `tests/defects/cluster/spill-fails-in-a-rebuild`, and `full_file` in `memory`.

**Cost.** Such a node is given up about 1.3 s later than one that exits.

**What is left.** A page that comes back damaged, and [cannot be mended](little-damage-in-a-rebuild.md), is lost, and its node exits. During a rebuild that is [a true second loss](damaged-spill-in-a-rebuild.md).
