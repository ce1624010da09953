# Following a job's phases, and gathering programs apart

[Steering](gather-or-spread.md) had one answer for the whole guest, and changed it seldom. That suits an assembler, which never gains from spreading and pays for every trial. It does not suit other work.

## Phases

**The problem.** Once [its false sharing was gone](split-lines.md), bwa aligned each batch of reads at nearly the speed of one machine. But it then writes the batch's records, and there each thread frees what the others allocated. Spread, that
phase ran at 130 to 240 MIPS, and took longer than the alignment. Gathered, it takes about a second. So the right placement changes twice for every batch, and a gathered guest stayed so for at least a second, and four times as long after each trial in vain.

| Option | |
|---|---|
| Recognise a phase by the code that runs in it, and remember each one's placement | Both phases spend their misses in `malloc` and `free`, and a spread guest's slices end at its misses, so samples differ with the placement. Not built. |
| Try more often | Each trial costs an assembler its cache. |
| **Let what spreading has saved pay for the trials** | Chosen. A guest that has never gained has no savings, and is treated as before. One that has is tried every 0.4 s, with at most a quarter of its gain. |

A trace of each window's decision showed four more losses, each of about a second.

- A trial of spreading was given up as hopeless at 828, 2,316 and 3,046 MIPS, against 4,128. One whose speed is still rising now goes on.
- Gathering was tried at a speed above any that one node had ever reached.
- That trial then went on for 1.2 s, though the node's cores were full from the start.
- An epoch ended early only if all of it so far had thrashed, so a good second hid the start of a bad phase. Now its last tenth of a second counts.

A trial may also last up to four times as long where the vCPUs rely on lines, once the stays have grown. Spread vCPUs of abyss took five seconds to reach their speed.

## Groups

**The problem.** Two assemblers at once, or one beside other work, were all gathered on one node, though they share nothing.

Each node's marker now says in which address space each of its vCPUs spent the epoch, and how. A program whose threads fight, and get no more done than one node could, is *grouped* on a node of its own, if the other programs have enough
work to make that worthwhile. The engine needed only a table of hosts in the place of one node, since every move already took all vCPUs through their checkpoints. The simulator tests that by moving them to any nodes twenty times a second.

We did not cluster vCPUs by the pages that they take from each other. Only a spread guest shows that, whereas address spaces can be followed while it is gathered, and so a trial of spreading begins with the right groups.

Two copies of an assembler, with four threads each, on the short input. Three protected nodes of three cores, with nine vCPUs, on a busy machine, turn about:

| Seconds | `SPANVM_WITHOUT=grouping` | With groups |
|---|---|---|
| idba | 15.9, 16.3, 15.5 | 12.1, 15.2, 15.2 |
| abyss | 18.0, 20.5, 19.2 | 16.5, 15.3, 15.0 |

That is far from twice as fast. Linux wakes a thread on any idle vCPU, and a group follows it only four times a second. A group's node also lacks what a gathered one has: credit, load control and scouts.
