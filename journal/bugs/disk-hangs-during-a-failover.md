# Writes stood still for 13 s when the devices' next disk hung during the failover

**How it showed.** By reading the limits of [an earlier fix](devices-move-to-a-hung-disk.md). A replica that hangs with no loss may hold writes up for 30 s (P53, which `hung-disk` and `spanvm-verify hung-replica` test), and takes 11.
But a loss beside a hung disk may cost only 5 s (P54, P139). That held if the disk hung before its test, or belonged to another replica. If the disk that inherited the devices hung after its test, no write completed for 11.6 to 13.2 s.

**Cause.** The primary judges the other replicas, on the thread that works on its own files. When that hung, only its node could say so, which took 11 s. The view that moves the devices then also waited for the recovery grace, which puts planned views off for 3 s.

**Fix.** The node that has the devices after a loss calls its own disk bad if its thread has neither taken up that view nor finished anything for a second and a half, and another sealed copy exists (`Disks::holds_up_failover`). That alone gave 5.0 s.
And a planned view is not put off while the devices are beside a bad disk (`Event::Hurry`). What a write needs is unchanged: the log keeps a bad copy until two others are good.

**Test.** `tests/defects/stalls/disk-hangs-during-a-failover`, where writes go on after 3.7 s. With no hung disk the wait is 1.8 s. `disk_holds_up_a_failover_only_if_it_inherits_the_devices_and_hangs` in the disks' tests.

**Cost.** A sound disk that takes a second and a half over one sync just then loses its replica, which costs a view and a fill. The early view empties the caches while they are being warmed. Neither was measured. No format has changed.

**A separate review** ran it on real processes, on three to five nodes, with frozen file systems and with syncs that were made slow. Every confirmed write was read back, by the guest and from the host's file.
A hang that healed, a hang and then a second loss, and two hung disks lost nothing. Where they left one good copy, writes waited for a second.
But the record of a view takes three syncs, and these counted as one step. With 0.6 s for a sync on every node, a sound disk was called bad, the devices moved to one as slow, and `status` asked for room.
Each sync now counts as progress (`record_of_a_view_shows_progress_for_each_of_its_syncs`).

**Limits.** The devices still move only once memory is whole, so a larger guest waits longer: that is [an open bug](disk-hangs-in-a-long-repair.md). A disk that hangs after it has recorded the new view costs what any hung replica does.
