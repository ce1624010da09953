# Hundreds of nodes on 32 cores

**Problem.** With 256 nodes whose 1,024 vCPUs all had work, nodes kept going silent to each other for over 1.6 s. The roll call kept them from
being evicted, but the guest froze again and again, and about 37 s passed between a kill and word from every vCPU. Each node had started
five workers, so 1,280 threads wanted 32 cores. A message waited for a round of time slices at every hop, and so did whoever needed a lock
whose holder had been put aside.

**What was done.** A node counts the members that have its own IP address, unless it was given cores.

- Together they start about two workers for each core, in proportion to their vCPUs. A guest with fewer vCPUs than that is left as it was.
- With two nodes or more for each core, and at least 24, the host is *packed*. A worker then answers every message and yields after 250 µs
  of work, and sleeps as soon as it has none. So a node that only has messages to handle, as the leader mostly has, gets the core soon.

These went in together with [markers.md](markers.md), and were not measured apart. No node was wrongly silent afterwards in the logs that were
read, and the pause was 6.8 s.

**The price.** A thread that yields loses its turn to one that does not. Beside compilers, 112 nodes paused for 7.3 s. That is why small
clusters never take turns this way.

**Part of the pause was the measuring.** The toy program added every node's count of steps, and of vCPUs that had resumed, into one page. With
256 nodes in line for it, vCPU 0 took seconds over each pulse, and it reads the console only then. The counts now go up a tree. With that,
and no gathering, three runs paused for 5.5, 3.9 and 4.7 s, so the promise of 5 s is not yet kept at this size.

**Gathering.** With 384 vCPUs and three cores a node, Linux's boot was gathered on one node several times, which then held 10 GiB of copies of
pages that their own nodes were about to initialise. A packed node now offers no cores, and nor does one that would get more than 48 vCPUs
for each.

**Rationing.** Yielding still left every core busy, so each hop of a commit waited for a round of turns: 340 to 550 ms a commit at 256 nodes. A worker now also rests on its sockets between
turns, for a time that grows by an eighth when another thread took the core that it offered, and shrinks by a quarter when none did. A fixed ration was not built, since it would starve a guest of which one node is busy.

| 112 nodes on 6 cores of a loaded machine, in turn | Pause, s | Mean commit, ms |
|---|---|---|
| Yielding | 6.21, 5.17, 6.33 | 272, 348, 286 |
| Rationed | 3.61, 4.76, 4.56, 4.50 | 173, 215, 220, 226 |
| Growing by three eighths | 4.05 | 193 |

What it costs a guest that only computes was not measured. A packed host may now also gather a small guest: see [full-size.md](full-size.md).
