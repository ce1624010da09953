# On small folders, a rolling upgrade stopped at its second drain

**Who found it.** The twelfth outside check's `upgrade`, whose four folders each hold one and a half replicas and 40 MiB.

**How it showed.** The first node was drained and came back. The second drain exited with 125, and said that there was no room for the move.

**Cause.** Both files kept what the first drain and the join had reserved, 78 and 43 MiB, and neither could lend it to the other.
With that mended, one run in three still failed, at the fourth drain. Reading gave two causes, which were not told apart. A replica that was being filled
counted twice: as owed in full, and as missing from the free space. And after a refused claim the log took the node to have no room until its next heartbeat.
A drain that was reviewed in either moment was called off.

**Fix.** Room is [given back](../giving-room-back.md). What a fill has taken of a node's own folder is no longer owed. A node that refuses a claim reports its true room at once.

**Test.** `tests/defects/cluster/second-drain-lacks-room`.

**Cost.** During a fill, a node lists its folder some ten times a second.
