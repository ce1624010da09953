# One engine for the node and the simulator

> **Later.** A TLB no longer belongs to one vCPU: see [shared-tlbs.md](shared-tlbs.md). The mask has 32 bits: see [metadata.md](metadata.md).

**Problem.** We first meant to put the meeting of the protocols in `node`, among the threads and sockets, and to have the simulator run
only the protocols' own state machines. But the hard bugs of a system like this are in the meeting: a cut while a page is pinned, a letter
that crosses a view. A simulator with its own copy of the wiring would test a different program.

**Options.**

1. The wiring in `node`, and again in `sim`. Not built, for that reason.
2. One state machine for the whole node, behind one lock. The simplest, but every fault on a 48-core server would pass through
   that lock. By arithmetic, 48 vCPUs that each fault every 20 µs make 7 million messages a second, which leaves 140 ns for each.
3. An `engine` crate with no thread, socket or clock, but with locks inside: 64 shards, a seat for each vCPU, and a
   reader-writer *gate*. Hot paths take `&self`. A cut or a view takes `&mut self`, so the compiler checks that the world is stopped.

**Chosen: 3.** The node gives it a `Host` made of threads and sockets, and the simulator one that takes notes. The first real
run, Linux on four protected nodes, booted without a change to the engine, after the simulator had found one bug in it
(`undo-room.md`).

**What the simulator cannot see.** It has one thread, so a vCPU is never running when a message comes. Notes left for a running
vCPU, and the workers' sleeping and waking, are exercised only by real processes.

**A TLB for each vCPU, not each worker.** Translations belong to an address space, so they should follow the vCPU. To give a page
up, a node needs to know whose TLB may have it: each held page has a 64-bit mask of seats. A vCPU that is not running has the entry
removed by whoever asks, under the seat's lock, so an idle or descheduled vCPU costs no wait.

**A pool of frames, not a sparse mapping of the guest's addresses.** With a mapping, evicting a copy is an `madvise`, with a host TLB
shootdown, and the cap can only be estimated. With a pool it is a push on a queue, the cap is exact, the host can use huge pages, and
a parity frame becomes a home frame by changing hands. The mapping was not built or measured.
