# One line of stdin made the only snapshot stale

**How it showed.** A guest was resumed on nodes that could not reach each other, so it never ran. The client read a line of stdin, and every later `resume` refused the snapshot.

**Cause.** The client counted input as traffic when it sent it, although it keeps input until a commit has taken it.

**Fix.** Under [the rule for spending](resume-behind-confirmed-writes.md), input counts when a node is about to confirm it, and the nodes mark that too.

**Test.** `tests/defects/cluster/snapshot-spoiled-by-input`, and `input_spends_the_snapshot_on_the_nodes_once_it_is_committed`.

**Cost.** None beyond that of the rule.
