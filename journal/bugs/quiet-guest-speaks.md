# A test of snapshots failed now and then, on a right system

**How it showed.** On a busy host, `input_spends_the_snapshot_on_the_nodes_once_it_is_committed` found the snapshot spent before it had sent any input.

**Cause.** Its guest was meant to be silent, but Linux warns on the console, once, if a timer's interrupt takes long. That is output, and rightly spends the snapshot.
With four copies of the case on two cores, the snapshot was spent in 16 runs of 53, and each of those had that warning. With the fix it was spent in none of 21.

**Fix.** The tests' quiet guest keeps its kernel's warnings off the console. Errors still go there, and no check has changed.

**Test.** That test, the others that use the quiet guest, and `filling_a_new_replica_leaves_the_snapshot_current_and_a_write_to_the_disks_does_not`, whose guest must be silent too.

**Cost.** None.
