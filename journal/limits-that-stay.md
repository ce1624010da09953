# Known limits of jobs and of security that stay

These were weighed by reading. No fix was built for any of them, unless its row says so.

| Limit | Why it stays |
|---|---|
| Without `mseal`, a node that has been taken over can run a file that it has written. | An older kernel has nothing that keeps a process from changing its own arguments. That file has no more rights than the attacker has already. |
| 2,048 overheard knocks fill a node's queue for ten seconds. | Both figures are bounds. Whoever can overhear the calls can mostly drop them too, which no rule of ours prevents. |
| A guest can fill the disk under `--out`, or without a job under `console.log`. | Nobody knows the right size of a result, and a cap would fail good jobs. A first cap on every console's log dropped the only copy of a detached guest's output, so only a job's is bounded. The client stops with an error, and a quota bounds it. |
| A key's holder can make a lane gather 1 GiB. | It must send those bytes, and could as well stop the guest. The old limit [lost guests](bugs/large-sync-loses-the-guest.md). |
| Another user who can read a `--disk` can lock it, and the run is refused. | Two users' runs must keep each other from one file, by whichever name they have it. |
| Two runs can share a `--disk` on a file system with no locks. | Each works on a copy, and the second is refused its write-back, so nothing is lost. A lock made of a file would outlive a killed client, and no other host could tell that it was stale. Refusing such file systems would break runs that work. |
| Under `sbatch`, the first server's death ends the job. | Slurm runs the script there, and ends the job's steps with it, whatever `--no-kill` says. The nodes are those steps. Under `salloc` the script is elsewhere. |
| A node that joins a resumed guest late gives up its share. | The share is sound only with the copy of the disks that a fill replaces. Keeping both needs room for a second copy, which `plan` does not count. It matters only if all nodes lose power before the guest's first output, and another share is lost too. |
| Disks whose folders were all removed are lost if the nodes end with no client. | Every name of the data has then been deleted. A node could write elsewhere only with a right that its confinement denies it. |
| Output repeats if the state folder is rolled back with both witnesses. | Every file that the client wrote is then as it once was, so nothing on its machine tells the two histories apart. |
| A file on a kept disk that was never synced can be short. | The rest was only in the guest's memory, and the disk has no sign of it. |
| A terminal can show output again after a kill. | A write and its record cannot be one step, and a terminal cannot be read back. The other choice is to lose output. |
| A loss leaves the guest's date up to two seconds behind. | The real-time clock would have to leap at each failover, and the runner reads it in whole seconds, so it cannot see so small a leap. We had every restore set it from the new node's date, as a resume does. But the nodes' clocks need not agree: in one run, a loss put the guest's date 20 years ahead, where that node's was. A fix must add the pause, as one node's monotonic clock has measured it. |
| An x86-64 `posix_spawn` of a missing program succeeds, and the child exits with 127. | QEMU makes a `vfork` a `fork`. POSIX allows that outcome. We patched its `fork` to share memory and wait, as `vfork` does. Both parents then aborted with "stack smashing detected", of a missing program and of one that exists, since the child runs QEMU on the same stack. |

Three more have accounts of their own: [a stdin that fails](bugs/unread-stdin-stops-client.md), [a quiet kernel](bugs/quiet-kernel-drops-vcpus.md) and [a moved folder](bugs/moved-folder-stops-client.md).
