# A state folder that is behind its guest

**The problem.** The client kept its place in each stream in files that it never synced. That is enough when the client is killed, since the kernel
still has the pages. A separate review, made without sight of the code, cut the power instead, and found the folder some seconds old. The next client asked for
output that the guest had already forgotten, took the gap for a broken protocol, and **ended a healthy guest**. The opposite case is worse and silent:
the kernel may write the count to disk before the data that it counts, and then `--out` has a hole in a run that exits 0.

**Options.** We weighed these by argument, and built only the last.

| | |
|---|---|
| Sync the count at every write | Every line of output waits for the disk. It does nothing for a folder from a backup. |
| Keep a second, synced copy of every count, and go back to it after a reboot | It needs two syncs for each step, and it also fails for a backup. |
| Let the guest's memory of what was acknowledged be the durable count | The guest is protected already. The client only has to sync data before it acknowledges. |

So the rule is: *whatever the guest has forgotten is on disk, and a client goes on from wherever the guest is.*

- **A file on stdout** is synced by a thread of its own, once a second or every 256 KiB, so output does not wait for the disk. The record of its offset
  carries the machine's boot id. In another boot the client starts from the oldest byte that the guest has, and reads the file back to skip what did arrive.
- **Results** are synced every 512 KiB, which is half of what the guest can hold back. The next client has the guest repeat the rest, and a repeated record does no harm.
  The records that end a job are never acknowledged, so even a folder from before the job started learns its exit status.
- **Input** is not synced until it ends, since the program that wrote it loses power too. A new client first asks how much the guest has had, and reads
  its own stdin only then.
- **The stage and the view** are synced. If the view is missing, the client asks the nodes. It also asks them before it believes that a guest never started.

## What may end a guest

The first rule was that every error ends the guest, except a list of those that could be mended. A gap was not on the list, nor was a full disk under stdout, nor a
terminal that had gone. The list is now the other way round: it names the errors which prove that the guest is over.

Proof needs care too. A client took a strange node at a member's address as proof that the member was dead. But all nodes share one key, so anyone on
the path could lead the client's calls to an idle node, and end the run. Only the address that a node gives as its own counts now. In the same way, `stop` recorded
the end of a run before any node had heard of it, and `status` took an answer with the wrong key for no answer at all and said `stopped`, which let `run` clear the folder.

**Not tested:** a real loss of power. The tests put back an old folder, or cut files short and change the recorded boot id.
