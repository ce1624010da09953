# Writes stood still for 13 s when the devices moved to a hung disk

**How it showed.** The node with the devices was killed, and the replica that inherited them had a hung disk that nobody had noticed. No write completed for 13.1 s. Nothing was lost. The outside check's `bad-disks`
showed milder cases (seeds 211 and 60529): 6.3 and 6.5 s when the devices went to a disk that had just filled, and 5.2 s when a hung spare was chosen first.

**Cause.** A failover chose by what the log knew of the disks, and the log takes seconds to call one bad, since that costs a copy. So the failover, the patience with the bad disk and a planned view came one after another.

**Fix.** The failover has 1.6 s of notice, and now uses it. When a member has been unheard for 0.6 s, every node has its disks' thread record the view again, which is what a new view asks of it first. A disk that fails that,
or takes over 0.5 s, is *in doubt*. Heartbeats carry this, the roll call makes it fresh, and the eviction names those disks. They are the last choice for the devices and for a new replica. That is all that a doubt does, so a busy disk
costs no view and no copy. A disk that is [resting](rested-disk-ends-the-run.md) is tried at the same moment, so that the failover can count on it if it has been mended.

Two other ways were weighed, and not tried. A probe that never stops would write for nothing, and would still need a weaker word than "bad". A primary that went on without its own copy would need a second thread, and another source for the fill.

**Test.** `tests/defects/stalls/devices-move-to-a-hung-disk`, where writes now go on after 3.0 s. `failover_passes_over_disks_in_doubt_which_costs_neither_a_view_nor_a_copy` in membership,
`disk_that_fails_its_test_or_hangs_in_it_is_in_doubt_and_keeps_its_record` in the disks' tests, and `disk_that_is_resting_is_tried_in_time_for_a_failover` among the acceptance tests.
In one run each, `bad-disks` waited at worst 4.7 s at seed 211 and 4.1 s at seed 60529. Before resting disks were tried, the latter had waited 5.3 s.

**Cost.** One small synced write on each node whenever a member is late. The devices may move off a busy disk in a failover that did not need to move them. Heartbeats and evictions have a new field, so the protocol has a new version.

**Limits.** A disk that hangs after its test, in the last second before the eviction or later, has [an account of its own](disk-hangs-during-a-failover.md). One that fills then is [an open bug](disk-fills-after-a-failover.md). With more than ten members, a node that is no relay tests its disk in time only if the lost node was one.
