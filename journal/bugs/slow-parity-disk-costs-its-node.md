# A slow disk under the second parity costs its node

**Who found it.** A separate review of protection and membership.

**How it showed.** Each write took 50 ms. The guest stalled, and the node was dropped.

**Cause.** A worker waited up to a second for each block, so a disk that took any block at all was waited for without end.

**Fix.** A full backlog must move by a quarter in a second, or the parity is given up. The node then reports no room for 5 s, so that the parity is planned elsewhere.

**Cost.** That asks 1 MiB/s of a small node's disk, and 16 MiB/s of the largest's. Workers still wait for a disk that is faster than that.

**Test.** `tests/defects/protection/slow-parity-disk-costs-its-node`.

## Still open

The script failed once in `make test`, and then in two runs of eight beside other tests, so it is an expected failure again. The node's log shows that it was dropped before its disk was called stuck.
From reading: each wait for the backlog is short, but a worker appends many blocks in a row, and a disk that takes a quarter of the backlog each second is never given up. So the waits add up to more than a node may be silent.

No fix was built. A shorter patience would cost sound disks their parity at every hiccup. The worker should wait between its batches, with no lock, and go on with its heartbeats.
