# A toy kernel for a machine with more vCPUs than cores

**The problem.** An ordinary small kernel spins, starts its processors one by one and keeps them in one array. On spanvm the
vCPU that a spinner waits for may need the spinner's host core, and an array of per-vCPU data is a page that every node
fights over. The checks must also give the same verdict when a node is paused for a minute, or rolled back.

**What we chose.** These follow from the need for thousands of vCPUs on a few dozen cores, where sharing a page costs a round trip. We did not build the naive kernel to compare.

- *One tree for starting and for barriers.* A vCPU's parent is its number with the lowest non-zero base-4 digit cleared. In the
  usual heap numbering (children 4n+1 to 4n+4) nearly every edge crosses nodes. Here a subtree is a run of neighbours.
- *A parent and a child meet in the child's mailbox page,* and sleep in `wfi` until an IPI. A count of arrivals in the parent was
  rejected: a child that runs ahead into another group's barrier would be counted in this one.
- *No timeouts anywhere.* A lost interrupt is a hang, which the caller's time limit catches.
- *The `interrupts` program counts SBI IPIs,* so its barriers cannot use them, and poll with growing naps. It is the only one.
- *A process is a function call* that returns at the next trap, so there are no kernel threads to switch.

On one host thread, with the `cpu` and `board` crates in a bare loop and no coherence, 4,096 vCPUs took: `hello` 1.4 s and
51 million instructions, `shootdown rounds=8` 1.9 s, `counter rounds=2` 2.1 s, and 532,480 checked interrupts 3.1 s.

**What went wrong.**

- `memory` first hashed every word from its round and address, through a function that searched back for the last round
  that changed it. Its default run on 7 vCPUs took 213 million instructions, nearly all of them arithmetic. With one hash a page
  and two multiplications a word it takes 38 million.
- The disk and network programs hung on QEMU unless the last vCPU happened to be the booting one, we think. The booting vCPU
  enabled the interrupt in the last vCPU's PLIC context before starting it, and OpenSBI resets a context when its hart starts.
  The vCPU now does this for itself, and the hangs went.
- That fix passed on QEMU and faulted on our own board. An interrupt was already pending, and came the moment it was enabled,
  before the handler's pointer had been stored. A fence cured it. A second machine finds what the first forgives.

**Where QEMU 7.2 is no peer.**

- `interrupts method=vector rounds=500` hung in 5 runs of 5 with a thread for each hart, and passed in 3 of 3 (`rounds=200`) with
  `thread=single`. A temporary probe in the idle loop found the cause in 3 runs of 3: `stopei` named a pending vector while `sip`
  was 0. QEMU loses the line, so the tests use one thread when they use its IMSIC.
- `hostile`, with its attacks on devices, made QEMU abort in `iov_copy`. Those attacks run only on spanvm.
- Like real hardware, it merges equal interrupts and reorders different ones. So the strict check is an option, `queued=1`. That
  QEMU fails it is a test that the check works.
