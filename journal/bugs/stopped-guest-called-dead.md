# `attach` says that the nodes of a guest have died, though it was stopped

**How it showed.** A guest with no client was ended by `stop --config`, and another guest then ran to its end on those nodes. `attach` in the first one's folder said that every node had died, and exited with 125. Nothing is lost: `recover-disk` and `cp` read its disks.

**Cause.** A node remembers the end of only its last guest, and remembers for ten that it was their member.

**Fix.** A node also remembers the last ten guests that were stopped. A client uses that only once it has proof that the guest is gone, and only if every witness agrees.

**What was tried.** A node's next life marked a stopped guest in `past.json`, by the highest number of a view, and clients took that for its end. `attach` then said that the guest was stopped and exited with 143, also after restarts,
and a guest whose nodes had been killed was still called dead. A separate review broke it, so it was not kept.

One node's word that a guest was stopped does not show that it has ended. `stop --force --config` may reach one member of three, and the other two then go on. That node ran another guest, which clears its note of the end but not the mark.

| Then | Without the mark | With it |
|---|---|---|
| The node joined the first guest again, which was running and protected. | `attach` attached. | `attach` said that the guest was stopped, ended it, and discarded its replicas. |
| The other two were out of reach, and the state folder had not seen the failover. | `attach` waited, and left `--disk` alone. | `attach` wrote that node's copy to `--disk` and ended the run in the folder, while the guest lived on. |

**Test.** `tests/defects/cluster/stopped-guest-called-dead`.

**Cost.** None.
