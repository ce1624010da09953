# A file that is written beside the nodes' folders stops a large cluster

**This bug is open.** A separate review of partitions and large clusters found it.

**How it showed.** A guest ran on 96 nodes and four cores, with no fault. Another program wrote 512 MiB on the file system of their folders, which stayed three quarters empty.
The guest stood still for over 11 s, and more than half of the nodes reported a hung worker. With the file elsewhere, the longest wait was 0.2 s. That breaks P18 and P20.

**Cause.** Each member tells the log whenever its room changes by a few percent, and members that share a file system all do so at once. Every member applies each `Command::SpillRoom` with
a whole `Ledger::review`, which copies the view, and plans anew if the guest is unsettled. So one change costs each node time in the square of their number, on a worker, and heartbeats wait.

**Fix.** None was tried. News of room could wait for one review at the next commit, or need none unless the last plan was cramped.

**Test.** `tests/defects/stalls/written-file-stops-a-large-cluster`, an expected failure.
