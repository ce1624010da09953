# Removing the replicas' whole folders lost the disks

**Cause.** A node puts [removed files](removed-replica-goes-unnoticed.md) back, but Landlock ties it to its folder's inode. With the folder gone, the copy was only in open files, which closed when the client ended the run.

**Fix.** Before it dismisses the nodes, the client fetches such a copy into its state folder, with each node's record. If that fails, the nodes stay. A right to the folder's parent would have let the node write beside its folder too.

**Test.** `tests/defects/cluster/removed-folders-lose-the-disk`.
