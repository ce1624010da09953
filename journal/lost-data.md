# A planted bug that hung the guest

## The problem

With `dropped-delta`, one change in ten never reaches the parity, so pages that are rebuilt after a loss are wrong. The hunt for it ran `spread-memory`, and wants the guest to report a wrong word, or to
contradict its own output. In two hunts of three the guest only hung. A hang fails the run too, but it does not show that the check of memory bites.

## Why

The toy kernel's own variables are at the start of RAM, on the first node. They change in every epoch, so their parity is sure to be wrong, and among them is the console's lock, which a vCPU needs even to say that
something is wrong. `spread-memory` mostly strikes the leader, the node with the devices or a node with a disk, and at first one node is all three.

We ran one program on one cluster, with all of its checked memory on the last of five nodes, and changed only the victim:

| The victim | Runs | The guest reported a wrong word | It hung |
|---|---|---|---|
| The first node | 8 | 0 | 8 |
| The third, which runs a vCPU | 2 | 2 | 0 |
| The last, which runs none | 21 | 21 | 0 |

Our first guess was the barrier, whose mailboxes are on every node that has a vCPU. The second row speaks against that. We did not look at which of the first node's variables the hung vCPUs wait for.

## The options

| Option | Why not, or why |
|---|---|
| Count a hang as a catch. | Almost any bug can hang a guest, so that would show nothing about the check of memory. |
| Try more seeds. | Each miss takes 40 s, and the hunt would still rest on luck. |
| Spare the kernel's pages in the planted bug. | The bug would be shaped to suit the check. |
| Lose a node that has data and nothing else. | Chosen. |

The new scenario, `lost-data`, has four vCPUs on five nodes, and kills the fifth. The bug, the checks that may catch it and `spread-memory` are as they were.
