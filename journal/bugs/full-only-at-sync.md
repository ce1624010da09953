# A disk that was full only at the sync halted the guest

**Cause.** Every failed sync ended a replica, since Linux may drop the pages and reports that once. NFS, btrfs and thin volumes report a lack of room only then, and the replicas fill together.

**Fix.** A sealed copy keeps each write in memory until it is synced, which is one change of 16 MiB at most. After a sync that lacked room it reads from those, and makes all of them again before the next sync. It takes no other change meanwhile.
Leaving the repeat to the primary was not enough: a part of a block is written only after the rest has been checked, and the rest may be what was dropped.

**Test.** `tests/defects/cluster/full-only-at-sync`.
