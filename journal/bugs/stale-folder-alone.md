# `recover-disk --from` gave a lost node's old disk, and exited 0

**How it showed.** A replica's node was lost, and the guest went on. `recover-disk --from` with that node's folder alone wrote the old disk, warned that another replica could not be
checked, and exited 0. So did `cp --from`, and both with a backup of a folder.

**Cause.** Only the folders that were named were looked at, even when the state folder and the other nodes were at hand.

**Fix.** Every copy keeps a note of its run's state folder (`crates/tools/client/src/folders.rs`). If that folder is still there, or a named folder lies in it, recovery also takes the client's last
view, and the records and stamps of every node that can be read or that answers. A copy that any of these shows to be stale is refused with 125, and nothing is written. `--stale` takes it as it is.

**Review.** A separate review found two more cases in which something can tell. The client shares a machine with a local node, so it now leaves the view that went on without that node in the node's folder, as
`superseded.json`. And a run that had ended well had deleted its stamps with its copies, so that a backup passed for current. The last stamp now stays, as `stamp.json`.

**What was left** was a lone folder with nothing else of the run, which is just as a loss of all power would have left it. It is now refused for want of [proof](../newest-copy.md).

**Test.** `stale_folder_alone_is_refused_while_anything_else_of_its_run_can_show_that` and the two `backup_alone_is_refused_…` among the acceptance tests.
`tests/defects/cluster/stale-folder-alone` has the lone folder.

**Cost.** `--from` waits up to 3 s for nodes that are silent. The plan and each seal have a new field, so the protocol has a new version. A copy from an older build has no note, and is read as before.
A node syncs one small file more when its copy is discarded.
