# A confirmed write was lost with one node

**How it showed.** After a replica's node was lost, the guest's flushes were confirmed while only one node had a whole copy. That node was then lost with its disk,
and so was every write. `output-while-unprotected` showed the same with a job.

**Cause.** A change was done as soon as any sealed copy had it.

**Fix.** A change completes only when the log knows of two sealed copies, and every replica has it. A guest without protection is exempt. By itself that would hold writes up
for a whole fill after each loss, so there are now three replicas, on the first three founders that have room. A fill is reported to the log as soon as it is sealed, apart from memory.
The primary never goes on without a replica by itself: [the log gives it up](full-disk-then-one-loss.md), and the rest record that before the next write completes.

**Test.** `tests/defects/cluster/write-confirmed-on-one-node` and `output-while-unprotected`. A third replica would hide the first rule from those, so the disks' simulator runs half of its
seeds with two, and fails any write that completes on one copy. `restarted_node_drops_its_stale_copy_for_the_new_one_and_no_write_completes_before_that_is_sealed` shows it on real files.

**Cost.** Half as much disk again in all, though no more on any one node, and the devices' node sends each write twice where it sent it once. The protocol has a new version. With only two
replicas, writes wait after a loss until a new one is filled, which for a terabyte is many minutes, and for as long as no node has room for one. Two runs each, with four nodes on one
virtual disk, on a machine with a load of 50:

| | Two replicas | Three |
|---|---|---|
| Room, for 584 MiB of content | 1,168 MiB | 1,752 MiB |
| One 4 KiB write at a time | 4.6 and 4.9 ms | 4.6 and 4.7 ms |
| 512 MiB, then a flush | 49 and 39 MB/s | 42 and 38 MB/s |
| Pause in writes when a replica's node is killed | 2.3 and 2.2 s, with a fill into RAM | 1.6 and 1.6 s |
