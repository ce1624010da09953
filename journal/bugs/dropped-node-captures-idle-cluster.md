# A node that came back late kept the whole cluster busy

**How it showed.** A node was cut off and dropped, and the guest was then suspended. When the link came back, every idle node asked to join that node's old
view, for ever. `run` was refused as busy, and the `stop` that it suggested spoiled the snapshot.

**Cause.** An idle node took any member's word that there was a guest. And a dropped node learned its fate only from a running member, or from the last guest that a peer had seen end.

**Fix.** An idle node asks only a guest that can take it in: one that is neither frozen nor being suspended. A frozen member leaves, and is idle again, on either of two facts:

- A peer's folder has a later view of the run on record, without it.
- Other processes have the addresses of most of its view's members, and it has no client. If the view was being saved, two are enough. No view outlives two members.

**Test.** `tests/defects/cluster/dropped-node-captures-idle-cluster`, and `dropped-node-outlives-its-guest` for the second fact.

**Cost.** If most members of a guest really die and are restarted, the rest now become idle too, where they stayed frozen. Their copies of the disks stay for `recover-disk`.
