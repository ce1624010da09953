# Writes stand still for 13 s, if the devices' next disk hangs during the failover

**This bug is open.** Nothing is lost.

**How it showed.** By reading the limits of [an earlier fix](bug-devices-move-to-a-hung-disk.md). A replica that hangs with no loss may hold writes up for 30 s (P53, which `hung-disk` and `spanvm-verify hung-replica` test), and takes 11.
But a loss beside a hung disk may cost only 5 s (P54, P139). That holds if the disk hung before its test, or belongs to another replica and hangs before its first answer. It does not hold if the disk that inherits the devices hangs after its test.

**Cause.** The primary judges the other replicas, on the thread that works on its own files. When that hangs, only its node can say so, which takes 11 s, since it cannot tell a hung disk from a slow one sooner.
The devices then need a view, [which waits for whole memory](bug-disk-fills-after-a-failover.md).

**Test.** `tests/defects/stalls/disk-hangs-during-a-failover`, an expected failure. No write completes for 11.6 to 13.2 s. With no hung disk the wait is 1.8 s.
