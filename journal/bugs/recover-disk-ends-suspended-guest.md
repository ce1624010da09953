# `recover-disk` threw a suspended guest away

**How it showed.** A guest with no client was suspended through the cluster file. `recover-disk` ended the run without a word, and the snapshot was gone.

**Cause.** It asked only the state folder, which learns of a suspension from the client.

**Fix.** `recover-disk` and `run` ask the nodes, under one rule: they refuse if there is a snapshot, or if there is a part of one and the nodes that may have the rest do not answer.
`--to` still reads the disk, and `stop` gives the guest up.

**Test.** `tests/defects/cluster/recover-disk-ends-suspended-guest`, and `snapshot_whose_nodes_are_mostly_away_is_neither_called_damaged_nor_thrown_away`.

**Cost.** One more question to each node.
