# A large `sync` lost the guest

**How it showed.** A job copied 400 MB and called `sync`. The node with the devices aborted, and so did its successor.

**Cause.** The disks' primary put all queued writes in one frame. The devices' window grows to 32 MiB, which was also the transport's largest frame, so the
headers took it over. [The last such bug](large-devices-checkpoint.md) had listed the bounds of all messages, and that list had gone stale.

**Fix.** A change takes no more writes once it has 8 MiB. And the transport's limit is 1 GiB, 32 times the largest window. A lane already cuts frames into
records of 16 KiB, and takes memory only as they arrive, only from a holder of the key. A second layer of pieces would have added code, and still needed a limit on their sum.

**Tests.** `tests/defects/cluster/large-sync-loses-the-guest`, `runtime/disk/tests/large.rs`, and `make test-gigabytes`.

**Cost.** A full window takes four syncs in place of one, which was not timed. A holder of the key can make a lane gather 1 GiB, by sending it.
