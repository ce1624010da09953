# A node with a full disk exited when it should have joined again

**Found by** a separate review of the clients' record under faults.

**How it showed.** It was paused for 3 s, dropped, and then exited with 125.

**Cause.** Its next life could not write `node.json`. Tests as root missed that, since root may use ext4's reserve.

**Fix.** A server's node goes on, and writes that record when there is room.

**Cost.** None.

**Test.** `tests/defects/host-disks/full-node-exits-on-waking`.
