# `recover-disk --from` gave a lost node's old disk, and exited 0

**This bug is open where nothing newer of the run can be found. It is mended otherwise.**

**How it showed.** A replica's node was lost, and the guest went on. `recover-disk --from` with that node's folder alone wrote the old disk, warned that another replica could not be
checked, and exited 0. So did `cp --from`, and both with a backup of a folder.

**Cause.** Only the folders that were named were looked at, even when the state folder and the other nodes were at hand.

**Fix.** Every copy keeps a note of its run's state folder (`crates/tools/client/src/folders.rs`). If that folder is still there, or a named folder lies in it, recovery also takes the client's last
view, and the records and stamps of every node that can be read or that answers. A copy that any of these shows to be stale is refused with 125, and nothing is written. `--stale` takes it as it is.

**Review.** A separate review found two more cases in which something can tell. The client shares a machine with a local node, so it now leaves the view that went on without that node in the node's folder, as
`superseded.json`. And a run that had ended well had deleted its stamps with its copies, so that a backup passed for current. The last stamp now stays, as `stamp.json`.

**What cannot be mended** is a backup, or the folder of a server that the client cannot write to, with nothing else of the run. Take two histories. In one, all nodes and the client lose power at some moment. In the other only node A does, and the guest goes on. A's folder has the same bytes in both, since
A wrote nothing afterwards, and the same holds for a backup that was made at that moment. So a program that sees only that folder must give both the same answer. In the first history it must give the disk:
any one replica is promised to be enough (P45, P46), and the outside check's `power` and `two-lost` ask for status 0 from one folder. No mark, lease or clock tells them apart, since a node that
has lost power writes none. The same goes for `--state`, if the client died before the node did and no other node can be read. Refusing every lone folder would close this, and break that promise. So the disk is
given with a warning that names both possibilities, and no replica is deleted.

The same lack of anything newer lets `resume` [take a spent snapshot](resume-behind-confirmed-writes.md), and `stop` [take a guest that has moved for lost](moved-guest-taken-for-lost.md), if the nodes' folders come from a backup and the state folder knows no better.

**Test.** `stale_folder_alone_is_refused_while_anything_else_of_its_run_can_show_that` and the two `backup_alone_is_refused_…` among the acceptance tests.
`tests/defects/cluster/stale-folder-alone` shows what is left, on a cluster, and is an expected failure. With local nodes it passes.

**Cost.** `--from` waits up to 3 s for nodes that are silent. The plan and each seal have a new field, so the protocol has a new version. A copy from an older build has no note, and is read as before.
A node syncs one small file more when its copy is discarded.
