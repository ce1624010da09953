# A file that is written beside the nodes' folders stops a large cluster

**Who found it.** A separate review of partitions and large clusters found it.

**How it showed.** A guest ran on 96 nodes and four cores, with no fault. Another program wrote 512 MiB on the file system of their folders, which stayed three quarters empty.
The guest stood still for over 11 s, and more than half of the nodes reported a hung worker. With the file elsewhere, the longest wait was 0.2 s. That breaks P18 and P20.

**Cause.** Each member tells the log whenever its room changes by a few percent, and members that share a file system all do so at once. Every member applies each `Command::SpillRoom` with
a whole `Ledger::review`, which copies the view, and plans anew if the guest is unsettled. So one change costs each node time in the square of their number, on a worker, and heartbeats wait.

**Fix.** News of room is reviewed only while a plan is due, or the last one was cramped. The wait fell to 0.7 s. A large guest that lacks room still plans anew for each report.

**Cost.** None.

**Test.** `tests/defects/stalls/written-file-stops-a-large-cluster`.
