# A node that joined a resumed guest late spent its snapshot

**How it showed.** A guest was resumed without one node, which then joined. After a loss of power `resume` called the snapshot stale, although nothing had left the guest.

**Cause.** Filling a new replica counted as a change to the disks, which marks the folder's old share as spent.

**Fix.** A fill removes the old copy, so it now removes the share that needs that copy. The snapshot then lacks one share, as it did when it was resumed.
Keeping the share beside the new copy was not chosen, since that copy may have later writes.

**Test.** `tests/defects/cluster/late-node-spends-snapshot`.

**Cost.** The snapshot cannot spare a second share after that.
