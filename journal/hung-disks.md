# A replica's disk that hangs

This describes two replicas, and a node that left with its disk. [Both have changed](bugs/full-disk-then-one-loss.md).

## The problem

A write is done when both replicas have it. A separate review, made without sight of the code, held one replica's thread as a hung disk would.
No write completed again, and `status` said "running, protected", because the node's other threads still sent heartbeats.

## Hung or slow

A limit on how long a request may take was the obvious tool, and is wrong: one flush may have gigabytes to write, and a node that left
whenever its disk was slow would hand the same load to the next. So the thread that works on the files beats a pulse for every step that it finishes, and
the steps are kept small. A flush first sends the written parts of a file to the disk in pieces of 256 KiB with `sync_file_range`, in batches that grow while the disk is brisk,
and a large file is freed a gibibyte at a time. Ten seconds with no beat are reported, and twenty are a hang, which leaves ten for the failover.

Two other ways were considered and not built. Syncing every few megabytes would bound a flush too, but would make every job wait for scratch files that it never
flushes. The kernel's counters for the device show whether it completes anything, but a network file system has none, and on a shared device they count the work of others.

With one replica's ext4 on a loop device that was throttled to 2 MiB/s, a write and flush of 90 MiB took 48 s, and `status` never changed. A step can
still take ten seconds on a disk that works, if the host has queued that much of other work before it. That costs a report, and at twenty seconds a failover, but no data.

## Who may leave

The node leaves by itself, since only it sees the pulse. But replicas that share a file system hang together, and if both left the guest would be lost. For a disk that
fails, the primary picks one to leave; a primary whose thread hangs can pick nobody. So the node asks the other replicas, from a thread that touches no file, and
leaves only if each answers that its own disk is not stalled. Two cannot both pass that test, since each calls itself stalled ten seconds before it would leave.
A node that is not a replica never leaves for this reason, as nothing would keep two of those from leaving at once.

A hung disk also held up two things that did not need it. A view was called whole only when every member's disk thread had seen it; now only those with a copy to fill are
asked. And writes waited for a replica that was still being filled; now the primary gives that fill up after twelve ticks of two seconds with no answer. That is safe only before the seal
is sent, so the seal waits until the rest of the fill has been answered. The guest then runs, but the node cannot leave, since its loss would be a second one.

## A replica that is never filled

That left the guest unprotected for as long as the disk hung. It was worse than it looked: no view may follow one that is not whole, so no node could join or be drained either. A disk that was
full did the same. In tests of both, the guest was still unprotected after a minute.

| Option | Why not, or why |
|---|---|
| Let the node leave once memory has been rebuilt. | With two members left there would be no majority, and with more it costs a second rebuild, all of it unprotected. |
| Have the primary fill another node within the view. | Recovery trusts a view's record to name the replicas. |
| A planned view that moves only the replica. | Chosen. |

Each member's report of an epoch now says whether memory is whole, apart from the disks. A node that is to be filled *declines* its replica when its disk has been silent for twenty seconds, or has failed five fills.
Once memory is whole, the next view calls the stripes seeded, takes in any node that waits to join, and names the next node in turn. It keeps no list of bad disks, since one may have been mended by the time that its turn comes again.
If every disk is full the replica would go round for ever, and each view empties the caches, so a node waits twice as long each time before it declines.

If the disk that hangs is under the only complete copy, there is nothing to fill from, and the guest waits for it.
