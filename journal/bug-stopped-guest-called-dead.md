# `attach` says that the nodes of a guest have died, though it was stopped

**How it showed.** A guest with no client was ended by `stop --config`, and another guest then ran to its end on those nodes. `attach` in the first one's folder said that every node had died, and exited with 125. Nothing is lost: `recover-disk` and `cp` read its disks.

**Cause.** A node remembers the end of only its last guest, and remembers for ten that it was their member.

**Fix.** None: this is open. After the next guest, what a node says is the same whether this one was stopped or its nodes were killed and started again, so no change to the client alone can mend it.
A node could forget that it was a member of a guest that has ended, but the client would then be in doubt, and would need `--force` to save the disk.

**What was tried.** A node's next life marked a stopped guest in `past.json`, by the highest number of a view, and clients took that for its end. `attach` then said that the guest was stopped and exited with 143, also after restarts,
and a guest whose nodes had been killed was still called dead. No type changes, but a value in that file and in a node's description gets a new meaning. It was not kept, since the formats were to stay as they are.

**Test.** `tests/defects/cluster/stopped-guest-called-dead`, which is expected to fail.

**Cost.** None.
