# A way into a running guest

## The problem

A job of days showed nothing but its output. To look inside, one had to think of an ssh server before starting it. A job whose terminal had closed stood still after a megabyte
of output. And an administrator who had the cluster's key, but not the owner's state folder, could neither drain a node nor stop the guest.

## How a second command reaches the guest

| Option | Why, or why not |
|---|---|
| One more stream of the virtio console, shared by all commands | A stream's offsets need one owner that keeps what is not yet committed. With several callers on several machines there is none, so the nodes would have to protect a table of sessions. |
| Through the guest's client | It needs no change to the nodes. But it fails when there is no client, and for anyone on another machine. |
| **A TCP connection of the caller's own** | It needs the guest's network to be up. |

The caller runs the same TCP stack as `--forward` does, at an address that it draws at random, and the node with the devices sorts frames by their Ethernet address. The guest's frames leave only
after a commit. So input that has been acknowledged is committed, and TCP sends again whatever a rollback took. Exactly-once delivery through a failover needed no new code, and a node keeps nothing for a visit
that matters.

On four local nodes, `spanvm exec -- true` took 61 to 74 ms in three runs, and one `cp` of 64 MiB took 7.0 s. The machine had a load of 75 on 32 cores, so both figures are noisy.

A signal cannot share the command's connection, since it would wait behind input that the command does not read. A window of credit would mend that. A second visit is simpler, and costs those 60 ms.

The console's size goes the same way when the terminal changes. The first size is on the kernel's command line, since a visit would race with the first prompt.

## A detached job

The output could pile up on the guest's disk, but somebody must still fetch the results and free the nodes. So a detached job has an ordinary client, in the background, whose stdout is a log.
The foreground process does the launch itself, so mistakes and progress bars appear where the user is, and hands over as a killed client would to `attach`.

`stop` and `attach` reach a client by a file in the state folder, and not by a signal. A process id means nothing on another machine, and under Slurm the folder is shared.

## SIGTERM to a node

An `ExecStop` line could have run `spanvm drain`, but it would have to find out the node's address, and would serve only systemd. So the node asks for its own drain. It gives up if the guest is frozen or the drain is refused for
good. Otherwise stopping all nodes at once would hang until they were killed.

## When a guest is lost for good

The verdict ends the guest, and someone on the network must not be able to bring it about. A refused connection is therefore no proof, although it usually means a dead node. The proof is a new node that gives a member's address as
its own, or a local process that is gone.

Counting two dead members is not enough either. The client's view may be old, and one death is fatal during a rebuild. So each member reports the silent ones that it cannot do without. The guest is lost when every living
member is frozen in the same view and waits only for dead ones, and has said so for ten seconds. A cluster whose dead servers stay off is never judged lost: the client says that the guest is frozen, and waits.
