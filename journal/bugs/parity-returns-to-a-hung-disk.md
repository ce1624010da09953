# A second parity is put back on the disk that hangs

**How it showed.** In [the eleventh check](../eleventh-check.md)'s `pairs-in-folders`, a disk hung under a second parity and no node was lost. A synced file waited 7.0 s.
In two runs of the twelfth the longest wait was 3.4 s.

**Cause.** The client's notices show the parity being given up on the same node five times a second, in 112 views within 12 s. That these views cause the wait is a guess.

**Fix.** As for [hung-disk-gets-parity-again](hung-disk-gets-parity-again.md), which has the cost too.

**Test.** `tests/defects/stalls/parity-returns-to-a-hung-disk`. It fails on a broken promise, or if the parity is given up more than ten times.

**Its script once failed for another cause.** 71 lines and answers left in 7.3 s without protection, after two nodes had lost power just after the hang. That run was not reproduced.
From reading, the gate had two ways to open on the three nodes that were left: a late claim, or two disks that were called bad. [Both are closed](gate-opens-without-room.md).
