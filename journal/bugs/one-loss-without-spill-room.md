# After one loss, the other nodes exited one by one

**How it showed.** A guest fitted in RAM, on servers whose folders had 40 MiB free. One node was killed. The others spilled their new parity, exited when their
files could not grow, and lost the guest. [A join](join-without-spill-room.md) did the same.

**Cause.** Only the first view was checked against the room that nodes had.

**Fix.** Each member tells the log how large its spill file could grow, four times a second if that changes, and a view records it. Members on one file system divide its room. No view gives a member more than fits.

- A failover needs no room but for new parity. If that does not all fit, none is made. The guest is then reported as unprotected, with the reason, and a member is evicted only
  if each of its slabs has a stripe. The parity is made when a node joins or when folders have room. What is left of the old parity makes way, if that helps.
- A move is made in the largest batches that fit, or not at all. A drain that would get stuck is refused, and one whose room goes is called off.
- A node allocates the blocks that a view asks for as it begins, so that no replica can take them. A view is not whole until what the last one left has been freed.
- A joiner is checked as a founder is, and says in its log why it stays out.
- Views cannot plan for a burst of undo or of messages. With folders of 1 MiB and a guest that wrote all of its memory, one of 3.4 MiB still stopped a node. So
  a file that cannot grow by a whole step takes what there is, and the pool [keeps the rest free in RAM](full-disk-exceeds-node-memory.md).

**Test.** `tests/defects/cluster/one-loss-without-spill-room`, and `spill-room-counted-twice` for folders on one disk. `room` in the `membership` crate's `cluster`, whose oracle checks that every view fits, also while
folders fill and empty at random. `the_guest_outlives_faults_where_folders_have_no_room_for_parity` in the simulator, `full_file` in `memory`, and `room` in the acceptance tests.

**Cost.** A new version of the protocol. The blocks are taken for all of the guest's memory, touched or not, and kept until the node starts over. A guest that has touched little can
thus be left unprotected where it used to get by.

**What is left.** Room that [goes before it is claimed](disk-fills-before-its-claim.md) has its own account. A resume that lacks a
folder goes by the room that each node had when it last became idle. Local nodes whose budgets together exceed their machine's RAM are taken never to reach their files.

In `membership`'s simulator, the guest of 1,536 GiB on ten nodes of 184 GiB is protected again after a loss with 36 GiB of room on each, and not with 30.
With none, a replacement protects it, and takes half of an even share.
