# `attach` says that the nodes of a guest have died, though it was stopped

**How it showed.** A guest with no client was ended by `stop --config`, and another guest then ran to its end on those nodes. `attach` in the first one's folder said that every node had died, and exited with 125. Nothing is lost: `recover-disk` and `cp` read its disks.

**Cause.** A node remembers the end of only its last guest, and remembers for ten that it was their member.

**Fix.** None: this is open. A node could forget that it was a member of a guest that has ended, but the client would then be in doubt, and would need `--force` to save the disk. So a node must keep more ends, in its folder and in its description. That was not tried.

**Test.** `tests/defects/cluster/stopped-guest-called-dead`, which is expected to fail.

**Cost.** None.
