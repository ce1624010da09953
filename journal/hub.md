# The hub: one node with no slabs

**Problem.** In the benchmark's shape a node has 88 MiB for idba: 45 of slabs, 5 of parity and 38 for everything else. Gathered on such a node, idba ran at about 400 million instructions a
second, of a possible 3,500. Its log showed why. It had almost no capacity misses yet, but 12 epochs a second, and 30,000 first writes a second to the node's *own* pages. A page that is
written in place needs a whole page of undo, while one that is written in a copy has its old bytes at its home already. And a replay of every access said that idba's misses
fall from 7.3 million to 0.1 million between caches of 16 and 32 MiB on the short input, so every MiB of cache counts.

**Options.**

- *Gather on the node with the most room.* Built, and kept as the tie-breaker. Alone it made the vCPUs hop from node to node, five times in 40 s.
- *Let a home park its cold pages on other nodes.* The loss of that other node would then take two pages of one stripe. Not built.
- *Compress cold pages.* idba's shrink about 2.3 times, by our estimate. But every use of one still costs an eviction and a refill of three TLBs, which is half of a miss. Not built then; [later it was](packing.md), and won.
- *Move a node's slabs away once the vCPUs have gathered.* Two views, and all parity anew, in the middle of the job.
- **Never give it any.** Chosen. The other nine hold everything, in stripes of 8+1.

It costs the others little: 32 MiB to spare in place of 38. It costs spread guests nothing that we found, since the hub's own vCPUs have a cache larger than their NUMA range. The guest sees the same
NUMA ranges either way. There is a hub only when no node could cache a fifth of the guest, and the others keep half of their room. The ten servers of the full-size job are too full to have one.

| idba, first phase, gathered; one run each, on a loaded machine | Million instructions a second | Epochs a second |
|---|---|---|
| Slabs on every node, undo by page | 320 to 600 | 10 to 16 |
| With a hub, undo by byte, and copies kept across a cut | 700 to 1,700 | 3 |

The three changes were measured together, and not one by one.

**Which node.** At first, any that had no slabs. Then a newcomer became the hub, and every slab of the node that it replaced went elsewhere. It is now the holder of the first seat, so a
replacement gets exactly what the lost node had.

**The cache takes what is free.** It used to have a fixed half of the spare memory. It now has whatever homes, parity and undo are not using, down to a quarter, and gives way when the pool is within 3% of its end.

**A bug that could have lost the guest.** Keeping the hub free of new parity after a loss assumed that it had no slabs. But among too few nodes it takes parity, and so can inherit a slab. That slab then got no stripe,
while the guest was called protected. A reader found it the same day; it takes a loss, two nodes joining together, and another loss. `a_hub_that_inherits_a_slab_gets_a_stripe_for_it` failed before the fix. Random faults
in so tight a cluster, which we added too, did not find it.
