# Suspending a guest

An assembly can take a week, and a batch queue may allow two days. Until now the only way to free the servers was to end the job.
The guest must be saved so that it outlives a loss of power on every machine, and of any one node's folder, and so that no byte of its
output is lost or repeated.

## What to save

| Option | Why not, or why |
|---|---|
| Send all of memory to the client, as one file. | The client's one link and one disk would carry 1.5 TB, where ten nodes have a tenth each. |
| Have each node write its pages, and work out new parity across the files. | That is a second erasure code, with an exchange of all memory, beside the one that is already up to date at every commit. |
| Have each node write what would outlive a view: its home stores with their parity, and the checkpoints that it keeps. | Chosen. No page crosses the network. |

With the third, a resume is one more view, and a missing folder is one more lost node. The ledger evicts that member before the
first view begins, and the usual failover rebuilds its pages on demand. There is no code for repairing a snapshot. The price is that damage
counts by the folder: two shares with one bad block each are refused, although their stripes might differ.

## Where to stop

A planned view already stops the guest at a commit. A suspension is a planned view that is *held*: no node restores its vCPUs or devices, so nothing
runs, nothing is cut and nothing leaves. Entering a view has already dropped the copies and brought parity up to date, so the home stores
can simply be read. Pages are copied out as deltas from zero, which also keeps frames away from system calls.

The nodes drive it, through the log. If `spanvm suspend` drove it, killing that command would leave the guest held for ever. Each member
reports its share as saved, and the last report ends the log. Without that end, the first node to exit would be evicted by the rest, the guest
would run on, and the snapshot would be stale at once.

Replicas of the disks are not copied. They are synced, and the board's checkpoint has the writes that were under way, as at a failover. A node
draws a new identity in each life, so at a resume the client renames the members of the held view, and a replica's files get
second names by hard links. The first names stay, so a resume that fails halfway leaves `recover-disk` a copy that its records name.

## When a snapshot is stale

| Option | Why not, or why |
|---|---|
| Once a later view has begun. | A power cut just after a resume would lose days of work, although nobody had seen anything new. |
| Once a later epoch has committed. | The same, a second later. |
| Once something has left the guest. | Chosen. |

Three things can leave. A replica renames its share as spent before its first write in a later view. Two nodes do so before a client is sent
anything. The client records the newest view in which it has passed anything either way. Renaming needs no free room, and with the client's record either side can be
put back from a backup. At first only the node with the devices did, which [was one witness too few](spent-snapshots.md).

Because a resume can now come to nothing and be run again, the second must not use the first one's view numbers. It starts above any that is on record.

The snapshot holds output that the client has passed on but had not acknowledged by the cut. After a reboot the client distrusts its record of how far it got, and would have
repeated that output to a pipe. So at a suspension it syncs that record, and marks it as good in any boot.

## Measurements

One run, on one machine of 32 cores whose load average was over 100, so the times are rough. Five nodes held a toy guest that had filled 1,000 MiB.
Each share took 253 to 257 MiB. `spanvm suspend` took 0.88 s, and the client said that the guest was resumed 0.33 s after `spanvm resume` began, with the shares still in the host's cache.

The Slurm script was tried on Slurm 22.05, with four `slurmd` on one machine, and `scancel --batch --signal USR1` in the place of the time limit. A job on three of them was suspended,
requeued for the same three, and COMPLETED, with each of its 200 lines once in the job's output and once in its results. A running job cannot be tied to servers, so the script requeues it held, ties it,
and releases it, in the time that Slurm gives it to end. `SPANVM_SHARED_SCRATCH` and `SPANVM_RESUME` were not tried.

## What went wrong

A resume that found a folder missing made a new one for a spare node before it had read the shares. When it then refused the snapshot, the new folder had
the missing one's name, and the test could not put the old one back. The spare is now started only once the guest goes on.

At first any write to a node's copy of the disks spent its share. But a resume without a replica's folder fills a new copy at once, and so made its own snapshot stale. Now
only a share that has a copy is spent in that way.

The checker first damaged a share by whole blocks of 4 KiB, and gave up on that of a hub, which has no slabs and took 3,807 bytes. It now inverts one bit of any share.
A separate review noted that nothing checked whether that was noticed. It was, but a share whose head was damaged was dropped with no word to the operator. `resume` now always says why.

The test that kills a node in the middle of a resume once hung, because it had aimed at a node that was already dead. It now picks a living member.

## What is not done

A guest without protection has no commits and keeps no checkpoints, so it cannot be suspended. The guest's date is not set forward. Nothing has been
measured on separate servers, or with more than a gigabyte of guest memory.
