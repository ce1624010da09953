# A slow disk under the second parity costs its node

**Who found it.** A separate review of protection and membership.

**How it showed.** Each write took 50 ms. The guest stalled, and the node was dropped.

**Cause.** A worker waited up to a second for each block, so a disk that took any block at all was waited for without end.

**Fix.** A full backlog must move by a quarter in a second, or the parity is given up. The node then reports no room for 5 s, so that the parity is planned elsewhere.

**Cost.** That asks 1 MiB/s of a small node's disk, and 16 MiB/s of the largest's. Workers still wait for a disk that is faster than that.

**Test.** `tests/defects/protection/slow-parity-disk-costs-its-node`.
