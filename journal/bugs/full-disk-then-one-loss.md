# A full disk and one loss cost the guest

**How it showed.** One replica's disk was full, if only for a moment. Its node left as if it had died, which cost a rollback and all protection. One real death soon afterwards froze the guest for good.

**Cause.** The only way to be rid of a replica was to be rid of its node. And no member could be evicted while a replica was being filled, though memory was whole.

**Fix.** The log keeps the replicas of the current view, and a set of bad disks (`membership/src/replicas.rs`). It is told that a copy is *sealed*, that a disk has *failed*, or that it is *mended*.

- The primary tells of a copy that has failed a change for three ticks of half a second, or has failed a fill. A node tells of its own disk after 11 s without a pulse.
- The log gives a bad replica up at once, with no view, if two other copies are good. Otherwise it stays, since it still has every confirmed write, and writes wait for its successor.
- The primary then has every member record the view again without it, and repeats the waiting changes. The node deletes its copy, and stays a member.
- Every new view tops the replicas up to three, and moves the devices off a bad disk. Once memory is whole, a planned view is made for just that.
- A node says that its disk is mended when it takes a write and has room for a copy. It waits 5 s for that, and twice as long each time, up to ten minutes, [unless writes wait for it](rested-disk-ends-the-run.md).
- A member can be evicted while memory is protected and one sealed copy is left.
- A change that has failed on all copies but one for 30 s, when no other member's disk is good, is the guest's error. So disks that fill one after another still end a job with 125.

A node now runs on while its disk is full, and that left a gap in its audit, which `spanvm-verify full-disk` took for a wrong page. Entries now wait in memory until there is room.

**Test.** `tests/defects/cluster/full-disk-then-one-loss`; `replicas.rs` and `nodes_whose_disks_fail_and_mend_too_go_on_once_random_faults_end` in the `membership` crate; the disks' simulator, which now has a log;
acceptance: `full_disk_under_one_replica_is_explained_and_loses_nothing`, `job_whose_write_only_one_disk_can_take_ends_with_an_error`.

**Cost.** A disk that stalls is given up after 11 s, where its node left after 20, and a replica that is given up is filled again from nothing. Each new replica costs a planned view, which empties the caches.
Neither was measured. A folder that is replaced under a running node is no longer noticed by itself: the node keeps no replica until it is started again.
