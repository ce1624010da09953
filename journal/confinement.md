# Confining a node

**The problem.** A node runs a guest that it does not trust. All of its translated code was in one mapping that was writable and executable, beside copies of the
guest's own pages. One stray write by the translator could have given a guest the process, and the process could do all that its user could.

## Code that cannot be written

| Option | |
|---|---|
| Change the protection of a page to write in it. | Other harts are running in the same pages. Not tried. |
| Write with a system call, to a file or to `/proc/self/mem`. | A call for each translation. The first is subject to the limit on file sizes, and the second opens all memory. Not tried. |
| Map all code twice, once for each purpose. | All of it stays writable at a second address, and counts twice in the resident size. Not tried. |
| Map only the newest code twice. | Chosen. |

The second mapping is a *window*, which moves on when it is full. The pages' records, which hold the guest's bytes, are no longer executable at all.

**A wrong guess.** We expected this to be free, since no instruction of the translated code changes. But memory that is mapped twice is shared memory, which most hosts give no huge pages, and
the window was first 256 KiB. It is now 2 MiB, and `MADV_COLLAPSE` makes it a huge page whatever the host's default, from Linux 6.1 on. That call took 0.6 to 6 ms, six times in a boot.

The machine was too busy for wall-clock times, so the three builds ran at once on one core, and we compared their CPU times. Each figure is the median ratio to the old
build, with its range, and includes the boot and the rest of the confinement.

| | Runs | Small pages | Huge pages |
|---|---|---|---|
| Boot, and run `true` | 21 | 1.023 (0.98 to 1.07) | 1.012 (0.99 to 1.04) |
| `idba_ud` | 6 | 1.009 (1.005 to 1.023) | 1.005 (1.003 to 1.010) |
| `g++`, which has much code | 6 | 1.028 (1.020 to 1.043) | 1.013 (1.010 to 1.023) |

So about 1% is left where most of the work is new code, and we have not found out where it goes. `perf record -p` shows translated code as it did.

## Files and system calls

Firecracker has a filter for each kind of thread. A node has one for the process, because any thread can write to another's stack.

**A refused call fails, and does not kill.** Every node runs the same code. If a newer C library made an unforeseen call on some rare path, all would die together, and the guest with them.
`ENOSYS` is what a library expects of an old kernel. To find what was missing, we traced every refused call of the acceptance tests and of `spanvm-verify`. That found one `prctl`, which the audit's clock makes. Having the kernel
log refusals was dropped, since each new thread's `clone3` made a line.

**Confinement outlasts `exec`,** and a node [executes itself anew](node-lives.md) after each guest. That had three consequences.

- Landlock allows 16 layers, so a node that confined itself in each life would fail in its seventeenth.
- A later life read the cluster file and looked up host names again. Allowing that would have taken much of `/etc`, UDP and Unix sockets.
- A rule names an inode, so a folder that has been replaced is out of reach.

So each life leaves the next its settings in the environment, with its process id, and the next neither parses nor confines. A change to the cluster file now needs a restart. A node whose
folder was replaced exits and says why. We could have left the main thread free to execute, but then an attacker would only have had to write to its stack.

**What the first run found.** Making a folder for a replica synced the parent of the node's own folder, which is now out of reach. That sync is done before the node confines itself.

**Landlock's first version is not used.** It forbids links between folders, and a snapshot has those. So a node needs Linux 5.19 for it.

## cargo-deny

Debian 12 has no package of it, so `scripts/cargo-deny` compiles one version into the cache, in about 100 CPU-seconds. It replaces a script of ours that checked only licences.
Advisories are a target of their own, `make audit`, because a new one would fail a build in which nothing had changed. **`make audit` has not been run:** the machine could not reach the database.
