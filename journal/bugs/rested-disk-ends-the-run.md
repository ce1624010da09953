# Writes waited, and could fail, beside a disk that had room

**How it showed.** A node's disk had been full a few times, and had room again. Another replica's disk then filled. Writes waited for the first one's rest to end, which takes up to ten minutes, and after 30 s they fail and end the run.

**Cause.** [A bad disk's rest](full-disk-then-one-loss.md) doubles each time, and nothing cut it short.

**Fix.** A node without a replica tries its disk after 5 s whenever fewer than two replicas are on good disks. If the disk fails again within 30 s of that, its next rest is whole, so disks that only seem mended still end a job with 125.

**Test.** `tests/defects/cluster/rested-disk-ends-the-run`.

**Cost.** A disk that only seems mended may cost twice as many planned views. That was not measured.

A rest is also cut short, at most once in 30 s, [when a loss is expected](devices-move-to-a-hung-disk.md).
