# How many interrupts can wait

**The problem.** Interrupts arrive once and in order, so those that a vCPU does not take must be kept. A target throttled each *sender* at 4,096 runs of like interrupts. With 4,096 senders, one vCPU's checkpoint
outgrew the largest message, and the view that moved it stopped a node. A separate review showed that, and 1.3 GB taken from nodes with budgets of 64 MiB.

| Option | |
|---|---|
| Merge equal interrupts, as hardware does | It breaks the promise. |
| Keep the throttle, with a limit on the target's total | A sender goes on until it hears of the throttle, so the bound would depend on how slow the link is. |
| A window for every interrupt | Linux would need a record for every pair of vCPUs in every checkpoint, and a round trip now and then. |
| **A window only for interrupts that start a run** | Chosen. Repeats are a count, so Linux, which sends one kind, has no window and never waits. |

A sender that has filled its window asks for the next, and sleeps if it must send before the answer. The target grants it while it has at most 2,048 runs in all, or at most one of that sender's. The second
condition keeps a masked flood from blocking anyone else. A window is 2,048 runs divided by the number of vCPUs, and from 1 to 256. So at most 4,352 runs wait for one of 384 vCPUs, and 10,240 for one of 4,096.
With the same flood and a drain, no node's resident size passed 43 MB, in one run.

**A wrong guess:** that a throttled sender could simply repeat its instruction, as it did before. The flood's 4,095 senders then kept about sixteen cores busy for as long as it ran.

**Relatives.**

- Interrupts that crossed a cut were saved as a list of messages, which only the lanes' credit bounded, for each peer. They now go into the saved queue, where repeats are a count.
- One store to the PLIC can change the line of every vCPU, and nothing held those messages back. A vCPU now sends a receipt for every 32 changes, and a line that is 64 ahead keeps its level until one comes.
- Every other request makes its vCPU wait for the answer, and the board's buffers have fixed sizes, which add up to about 18 MiB.

**What is left.** The first interrupt of a pair is never refused, since a kernel may interrupt every other vCPU with its own interrupts masked. So a guest can always keep one run for each pair: 20 bytes, and
their copies in checkpoints. That is 3 MB for 384 vCPUs, but 335 MB for 4,096, over all nodes.
