# Chunks by default

[Near or far](near-or-far.md) spread the vCPUs at the first sign of a table, and interleaved the guest's memory. Both had to change before chunks could be the default.
Timings are single runs on 32 AMD EPYC cores that ran nothing else, with ten protected nodes of three cores and 20 vCPUs. The host took up to 13% of the time in some.

## Memory is not interleaved

The counter spent its first 10 to 30 s in the guest's kernel. 27 of its 512 huge pages had fallen back to small ones, and each small page costs a fault to read, a second to write, and a shootdown.

| The counter's first 20 s, tight | MIPS | vCPUs that wait for the kernel, of 20 |
|---|---|---|
| Interleaved | 11 to 19 | 11 to 14 |
| The same, with `defrag=madvise` | 22 to 115 | 8 to 12 |
| The same, in a guest half as large again | 81 to 120 | 7 to 9 |
| The same, with the harts lent | 31 to 130 | none, but 2 to 11 wait for a core |
| `numa=off` | 125 to 169 | 4 to 6 |
| **Each thread's own node,** in a later build | 56 to 239 | 4 to 7 |

We had blamed watermarks and compaction. But when the fallbacks began, 270 MiB were neither free nor in use. We take them to be on Linux's lists of huge pages for each vCPU and each node,
which only interleaving fills. With local allocation no page fell back, whether or not housekeeping was quiet.

| Option | For | Against |
|---|---|---|
| Interleave | Every home serves every table. | The fallbacks. Nine tenths of a thread's private memory is remote. |
| No NUMA, and slabs dealt in turn | The same, with no fallback. | Private memory is remote, and so are the page records. Not built. |
| **Local, as Linux has it** | Private memory and fills stay at home. The user's table covers every home anyway. | A table that one thread zeroes and one node can hold has one home. abyss's filter of 192 MiB does: it loaded at 550 to 700 MIPS. |

The commit "Leave a thread's memory on its own NUMA node" removes interleaving.

## Steering

Each row was found by a test or a timing of the build before it.

| What went wrong | Rule | After it |
|---|---|---|
| On 3 ms links the vCPUs moved 44 times in 100 s, and four waits passed 5 s. A table overrode everything that kept them gathered. | No table spreads them in a slow exchange, in a repair, or within 10 s of a stall or a new view. A gathered node only *calls* for chunks, and goes on compressing. | No flapping |
| Threads that read the clock had chunks of 200 instructions. `exec true` took 2.6 to 7.1 s. | Under 1,000 instructions for each vote is a fight. | Medians of 1.0 to 2.2 s |
| Every new view gathered them for half a second. | A view's first tally has the last one's table. | No move after a loss. A join still gathers them. |
| Only a gathered node timed its link, and chunks hid the kernel's lag. A guest that was resumed on 3 ms links waited 20 s. | Nodes in chunks time their links. Behind a slow one the lag counts, and a vast table has its harts lent. An exchange gathers vCPUs that one node can run. | 3.6 s, in one run |
| Chunks crawled for 6.9 s after a hub's loss. | A vCPU that is 0.8 s behind gathers them. The lag counts in a repair. | Not shown: it was rare. |
| idba on *H. pylori* took 114 s, against 89. It left its hub for a phase that chunks do at 1,300 MIPS and the hub at 800, and lost more in the next two. | A hub counts as holding three times its room. Chunks must be twice as fast to take the vCPUs from it. | 96 to 111 s, against 86 to 89: [still slower](where-the-time-goes.md). |

A table that any one node might hold is left to the trials, which were to have gone. Gathered, a round of idba's counting takes about 22 s, and spread it took 28 to 37.

## What failed, and wrong guesses

- **Huddling.** A lone thread waits 30 to 60% of its time for kernel pages that idle vCPUs have taken. So we moved those to its node after a second, with chunks still on. In different rounds of one run its
  write-out did 27 MIPS with that and 26 to 29 without: the kernel's waits went, and others took their place. The commit "Remove the huddle" removes it.
- **That two threads shared a vCPU** when two vCPUs idled through a round. They had finished early, while the round was still gathered.
- **That a new view on a slow link is slow for want of the kernel's code.** Of its first 100 to 200 misses in the kernel, four fifths are writes, and half of those are of pages that the working set had named.
  `stalls/stall-on-slow-links` therefore still waits 4 to 5 s if a loss follows a join within two, as it did before chunks.

## What is left

- Behind a slow link a gathered node has no lines. A guest that writes a log stays gathered there, which is why abyss crawls on [ten machines](ten-machines.md).
- Four rules now steer: the trials, the table, the boot and the fill. The last two detect the same thing.
- A separate review found that the long pins of a boot's fill last until the next move if a program starts within half a second of it.
