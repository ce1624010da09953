# A synced write waited behind the filling of a new replica

**How it showed.** Once, on a busy machine, with links of 65 MB/s: a synced write took 5.4 s around a loss, of which the failover was 1.7. With a new replica whose disk syncs 2.5 MB a second, no write completed for 8.4 s.

**Cause.** A change waited for a copy that was being filled, behind up to eight chunks and a sync of 64, even when two sealed copies had it.

**Fix.** A change is still sent to that copy, but waits for it only once its seal has been sent, or if it is 8 MiB behind (`Follower::send_change`). The seal follows the earlier changes in one ordered lane, so a sealed copy
still has every confirmed write. The last chunks are synced before the seal is sent, which leaves the seal little to do. With only one sealed copy, writes wait for the whole fill, as they must.

**Test.** `tests/defects/stalls/writes-wait-behind-a-fill`, which now slows the new replica's disk, since the outside check's `two-copies` showed the bug only now and then. Its longest wait is 2.1 s, at the seal.
`changes_pass_a_slow_fill_within_a_bound_and_its_copy_has_them_once_it_is_sealed` and `lagging_copy_has_every_confirmed_write_from_the_moment_of_its_seal` in the disks' simulator.

**Cost.** Up to 8 MiB of changes may be queued for each new replica, and a fill has one more sync. A guest that writes faster than the new replica can is still held to that one's pace.

**What this does not mend.** `two-copies` at seed 210 is still close to the limit: its worst wait was 4.0 s in one run before the fix, and 4.9 s in one after. That wait ended just after the failover, early in the fill. On those links a
file's create, write and two syncs take up to 2.5 s with no fault at all, since each waits for commits in turn, and a failover in the middle adds its own time. That is [the stall on slow links](stall-on-slow-links.md).

At seed 1, on a machine with a load of 80 on 32 cores, the file stream waited 6.8 s across a kill, and a synced write 5.8 s. Writes were not queued behind the fill: output was back after 3.0 s, and while the fill ran the other writes took what they had
before the loss (medians of 0.76 s against 0.66 unflushed, and 0.85 against 0.89 synced). A file took 1.7 s with no fault, and 4.0 at worst. So the wait is the failover and then a file's commits, both stretched by the load.
The same seed at a load of 65 gave 5.02 s, again with output back after 3.0 s. It has not been run on a quiet machine, so the load is not shown to be all that takes it over 5 s.
