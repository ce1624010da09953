# Nodes with full disks exited before they had given the disk back

**Found by** a separate review of the clients' record under faults.

**How it showed.** `stop --force` and `recover-disk` failed, and `--disk` stayed old.

**Cause.** That of [full-node-exits-on-waking](full-node-exits-on-waking.md).

**Fix.** The same.

**Cost.** None.

**Test.** `tests/defects/host-disks/full-nodes-exit-with-the-disk`.
