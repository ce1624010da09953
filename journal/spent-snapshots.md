# Two witnesses that a snapshot is stale

## The problem

A snapshot must be refused once anything newer has left the guest, and it may be resumed without any one folder. The first design had two witnesses of output:
the node with the devices renamed its share, and the client kept a record. But `exec` and `cp` talk to that node directly, and need no state folder. A test resumed a quiet guest, ran
`exec`, cut the power and took that node's folder away. `resume` then went back to the snapshot, behind what `exec` had seen.

Reading the code showed a second hole. A node spent only a share that it had read or written in the same life. So if the devices had moved to a node that joined later, or was restarted, no node was a witness.

## The options

They were weighed by argument, and only the last was built.

| Option | Why not, or why |
|---|---|
| `exec` keeps a record, as the client does. | With `--config` it has no folder, and may be on any machine. |
| Every node spends its share as soon as the guest runs. | A power cut just after a resume would lose days of work that nobody had seen the end of. |
| The node with the devices calls a peer before its first output in each view. | A node that joined cannot know whether there ever was a snapshot, so every failover of every guest would wait for a call and a sync. |
| The log remembers the last snapshot, and who has spent it. | Chosen. Every member knows whether anything is to be done, and it is done once. |

The node with the devices holds its output, and asks through the log. Every member renames whatever share its folder has, and says so in the log. Output leaves when two of the snapshot's members have.
If one of those folders is lost the other tells, and if both are, too many shares are missing. Waiting for all would let one hung disk silence the guest.
A suspension that failed or was interrupted counts as a snapshot too, since it may have left all shares but one.

Every member also writes a note with the snapshot's view, so that a node without a share can tell. That needs room, and full disks are a likely cause of a failed suspension, so a note may fail.
The word of a node with no share therefore counts only when fewer than two of the snapshot's members are left, and [only once its note is written](bugs/failed-note-passes-for-a-witness.md).

## What remains

If exactly two of the snapshot's folders are left, and the disk of one hangs, output waits for that disk, which is [an open bug](bugs/snapshot-waits-for-a-hung-disk.md). If fewer are left, and no folder of a present member is shown to `resume`, only the client's record can tell.
