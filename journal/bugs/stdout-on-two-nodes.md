# Half of the nodes cannot go on, so two nodes speak unprotected (open)

**How it showed.** One of three nodes is lost, the guest answers, and the loss of a second takes the state behind the answer. Two of four that die together end the guest likewise.
The same once held for every guest that was too large to repair in five seconds, until [the second parity](../second-parity.md).

**Cause.** The survivors cannot tell two deaths from a partition, and their log may lack the last commit. With two parities they hold all of the guest, but nothing can get it out of them.

**Fix.** None was built. The survivors would have to save their shares without the log, at the operator's word, and `resume` would have to do without two folders.
To keep a guest silent on two nodes would make every loss of one in three an outage. A guest with no room for parity [now waits](gate-opens-without-room.md).

**Test.** In `tests/defects`, `cluster/stdout-on-two-nodes`, `cluster/damaged-spill-among-four` and `stalls/hung-spill-among-four` are expected failures.
