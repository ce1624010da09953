# Searching the proof that a copy is the newest

**Problem.** [The rule](newest-copy.md) had been wrong three times, and each fix was argued from one example.

**The search** is `crates/runtime/disk/tests/search`. A model of the writers gives every history of two to five events on three to six members: writes, fills, single and double losses, failing disks,
drains and joins. Each folder is then kept, missing or put back, and the production `Evidence::newest_copies` judges them. A second search merges one node's folders across suspensions, for `Holdings::copy_of_share`.
The three old rules are planted bugs, which it must catch. It has no client, so generations and witnesses are not searched, and it shows none of them to be needless.

A proven copy must have every confirmed write, unless the history has a *twin*: a loss of power that leaves the very same files, with no confirmed write missing.
It comes earlier in the same history, or in one with no write since the backup. The second kind was added when the search found all replicas put back beside another member's later record.
A rule could refuse both sides of that pair if it knew each folder's own view, which `Holdings` does not keep.

**Options for the rule.**

| Rule | What became of it |
|---|---|
| Two replicas, and half of the members or three | The old rule. A failed disk and one death defeat it. |
| Always all replicas | Not built. A loss of power with one dead server would need `--stale`. |
| Two replicas, and all members but one | Chosen. It is wrong only where there is a twin. |
| That alone | Two dead servers of five would need `--stale`, although the three others are frozen and know it. So the word of live members is kept, as `halted_view`. |
| A write waits until the old replicas have recorded the new view | Not built. It would remove the second pair below, but a guest with one failed disk and one dead node could never write again. |
| Refuse a named folder that is behind a replica that was heard | Not built. After a loss of power one replica is often a change ahead, so `--from` with two folders would fail at random. The better copy is read instead. |

**A wrong guess.** A stamp at the start of a view seemed to say nothing of earlier changes. The search then found a folder that was put back, and served as the second choice beside two freshly filled copies.
It also found two backups that passed beside a lost replica with a later write, which is now refused. And a planted bug exposed a version of the search that excused everything.

**Pairs that leave the same files.** A, B and C are the replicas, and there is no client.

| The disk must be given | The disk is old |
|---|---|
| The power fails, and C's folder is lost. | The guest writes on. Then A and B are put back, and C is put back or lost. |
| The same. | A's disk fails and B dies. D joins, and the guest writes to C and D, whose folders are then lost. |
| The power fails, and only the replicas' folders are found. | No disk of A, B or C takes a write. The copies move to two other members, whose folders are then lost. |

No rule that reads only these files can tell the two sides apart. The generations do, if a client saw the later writes.
