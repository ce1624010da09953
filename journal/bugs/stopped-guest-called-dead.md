# `attach` says that the nodes of a guest have died, though it was stopped

**How it showed.** A guest with no client was ended by `stop --config`, and another guest then ran to its end on those nodes. `attach` in the first one's folder said that every node had died, and exited with 125. Nothing is lost: `recover-disk` and `cp` read its disks.

**Cause.** A node remembers the end of only its last guest, and remembers for ten that it was their member.

**Fix.** None: this is open. After the next guest, what a node says is the same whether this one was stopped or its nodes were killed and started again, so no change to the client alone can mend it.
A node could forget that it was a member of a guest that has ended, but the client would then be in doubt, and would need `--force` to save the disk.

**What was tried.** A node's next life marked a stopped guest in `past.json`, by the highest number of a view, and clients took that for its end. `attach` then said that the guest was stopped and exited with 143, also after restarts,
and a guest whose nodes had been killed was still called dead. A separate review broke it, so it was not kept.

One node's word that a guest was stopped does not show that it has ended. `stop --force --config` may reach one member of three, and the other two then go on. That node ran another guest, which clears its note of the end but not the mark.

| Then | Without the mark | With it |
|---|---|---|
| The node joined the first guest again, which was running and protected. | `attach` attached. | `attach` said that the guest was stopped, ended it, and discarded its replicas. |
| The other two were out of reach, and the state folder had not seen the failover. | `attach` waited, and left `--disk` alone. | `attach` wrote that node's copy to `--disk` and ended the run in the folder, while the guest lived on. |

Until its next guest, the node's note of the end has [that second effect](forced-stop-reaches-one.md) even without a mark.
A safe mark would keep the last view beside it, and count only where the nodes' word also rules a move out. That needs a new field in a node's description, and so a new protocol, under which no older snapshot can be resumed. It was not built.

**Test.** `tests/defects/cluster/stopped-guest-called-dead`, which is expected to fail.

**Cost.** None.
