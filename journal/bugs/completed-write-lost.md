# Completed disk writes were gone after a power cut

**How it showed.** The guest saw `O_DIRECT` writes complete, and said so. All nodes lost power two seconds later. `recover-disk` exited with 0, and the disk had the old blocks.

**Cause.** Only a flush synced. A write completed as soon as it was in each replica's page cache.

**Fix.** A sealed copy answers a change only once it has synced it. The requests that have queued up on the primary go as one change, so they share their
syncs. Every change moves the copy's stamp, so recovery now tells a backup from a current copy by any write, and not only by a flush.

**Test.** `tests/defects/cluster/completed-write-lost`. The disks' simulator used to ask recovery for the flushed writes; it now asks for every completed one
(`recovery_finds_every_write_after_all_nodes_lose_power`, `recovery_finds_every_write_of_every_group`).

**Cost.** The host's page cache no longer absorbs a job's writes, so they go at the speed of the slowest replica's disk. The replicas' messages have a new format. If one request of a group fails in every copy, all
of that group fail. Two alternate runs each, with four nodes and two replicas on one virtual disk, on a machine with a load of 40:

| | Before | After |
|---|---|---|
| 512 MiB into holes, then a flush | 73 and 117 MB/s | 47 and 50 MB/s |
| The same over data | 96 and 117 MB/s | 45 and 92 MB/s |
| One 4 KiB write at a time | 5.6 and 5.5 ms | 9.1 and 5.5 ms |
| The same, each flushed | 12 and 15 ms | 16 and 12 ms |
