# The guest's disks: replication, failing disks and recovery

This describes two replicas, and a node that left with its disk. [Both have changed](bugs/full-disk-then-one-loss.md).

## The problem

The guest's disks have two replicas, each a sparse copy in a node's own folder. Four things can happen to them: the
guest rolls back to a commit while writes are half made, a new replica must be filled while the guest writes, a host's
disk fills up or fails, and every node loses power. In none may a confirmed write be lost or a read be wrong.

The alternatives below were weighed by argument, not built. The measurements are at the end.

## Why the copies converge with no log and no undo

A write leaves the board only after its epoch commits, and stays in the checkpoint until its completion has committed
too. So after a view change, every write that any copy has ever received is of one of two kinds:

- It is not in the restored checkpoint. Then it was reported done, so every sealed copy has it.
- It is in the checkpoint. Then a copy may have all, part or none of it, and it is about to be submitted again.

Making the second kind again, in order, leaves the same bytes on every copy. That needs one more rule, which is easy to
miss: **changes are reported in the order of their ids**. Otherwise write 6 could be done while an overlapping write 5
was still pending, and making 5 again would undo 6. A copy can briefly go back in time during the replay, but only in
sectors that have a pending write, where the guest can expect either value.

**A zombie** is a node with the devices that was dropped and does not know. It can submit only what it knows to be
committed, which is of the two kinds above, and the first kind has already passed every replica's ordered lane. A replica
still in the old view applies the rest, harmlessly. A replica in the new view drops it. The successor's writes wait at a
replica until it has entered the new view, so a zombie's write never lands on top of one. The zombie's completions
cannot commit. Its own copy goes stale, which is recovery's problem.

## Filling a new replica

The usual tool is a bitmap of blocks written during the copy, and further passes. It is not needed: one thread reads the
chunks and forwards the guest's writes, into one ordered stream, so a chunk holds every earlier write and every later one
lands on top. Only non-zero 4 KiB blocks travel. Eight chunks of 256 KiB may be unanswered, and the replica syncs every
16 MiB so that a guest's flush is never behind much. These three sizes are guesses, and have not been tuned.

A view change starts an unfinished fill again. That is simple and safe, but a fill that takes longer than the time between
views never ends. A restarted node's old copy stays until the new one is sealed, so it needs room for both.

## A disk that fills up or fails

The first idea was that a replica whose disk fails stops its node, and the cluster fails over. It has two faults. Local
nodes share one file system, so it fills under both replicas at once, both stop, and a full disk has killed the guest.
And each new replica that had no room would stop in its turn, while the guest was unprotected. Carrying on with one copy
inside the view is no better: membership still takes the other for seeded, and could fail over to it.

So the primary judges each change by the answers:

| Who failed | The guest sees | Then |
|---|---|---|
| Every sealed copy, or one that the cluster cannot do without | An I/O error | Nobody stops. The range is undefined, and may differ between copies. |
| One that the cluster can do without | A wait | That node is told to leave, at most one in a view. The change is tried again every 2 s, in case room is made. |
| A copy that is being filled | Nothing | The copy is removed, and begun again when there is room. The disks are not whole meanwhile. |

A copy whose sync has failed is never synced, read or copied again. Linux may drop the pages that it could not write, and
then both succeed with the old content.

**A wrong guess.** At first any disagreement between sealed copies meant a wait. The 400 seeds of the regular test passed,
and seed 4104 hung. The only seeded replica had failed a sync when one of two fills was sealed. It waited to be replaced,
which needed the other fill to end, which needed it as the source. "Can the cluster do without it?" has to be answered
from what membership has been told, not from what the primary knows.

## Recovery

A file's date cannot say which copy is newest, and a counter in each copy would cost a durable write for each flush. But
copies differ in what was confirmed only if a view left one out. So each replica durably records a view before its first
change in it, and a copy gets a seal when it is complete. Recovery takes the newest record in any folder, and accepts a
sealed copy that this record calls seeded, or that was sealed in that view. Members with no copy keep the record too, so
that a stale copy is refused even when the good one's folder is missing. Paths carry the run and the node's identity.

That copies differ only if a view left one out was a wrong guess: a folder can be restored from a backup. Copies now carry a counter
after all, and checksums: see [replica-checksums](replica-checksums.md).

Limits: a stale copy that is offered with no newer folder beside it cannot be told from a good one. A write with no flush
after it can be lost when a copy's host loses power and recovery picks that copy, as on any disk with a write cache.

## What was checked

The simulation runs the production state machine with crashes, zombies, restarts on old folders, planned views, three
kinds of disk fault, and power losses that keep a random part of the unsynced writes. After the fix above, its six
properties held on 15,000 seeds. It models the folder in memory, so the order of the real `fsync` and `rename` calls has
been reasoned about but never put through a real loss of power. A full disk is tested on a 4 MiB tmpfs and under a
file-size limit.

To learn whether the simulation can see anything, nine bugs were put in on purpose. Its 400 seeds caught seven: accepting
an old view, sealing without a sync, reading after a failed sync, syncing again after one, recovering any sealed copy,
confirming with one copy, and not forwarding writes to a copy being filled. It missed changing a copy before the view is
on record, and restarting a fill before the retries, which the first draft really did. Each now has a test of its own.

Three runs on ext4, with two replicas in one process and no network, on a busy 32-core virtual machine:

| | |
|---|---|
| 64 MiB in 64 KiB writes, then a flush | 777, 223 and 162 ms |
| One 4 KiB write at a time | 327, 341 and 351 µs |
| A 4 KiB write and a flush | 715, 619 and 708 µs |
| Filling a replica with 64 MiB | 267, 89 and 97 ms |
