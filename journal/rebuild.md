# Rebuilding, moving and reseeding are one mechanism

**Problem.** After a loss the guest must run at once, and go on committing, while the lost slabs are rebuilt from stripes whose other
slabs keep changing.

**Our first idea** keeps sending deltas to a broken stripe, and has each member send its committed page in order with its deltas,
after which the holder ignores that member's deltas for the page.

**What was built** sends no deltas to a broken stripe. Its parity stays as it was at the view's commit. Each member contributes each
page once, as of that same commit: when asked, or when it is about to forget that version. The heir counts contributions, and the last
one turns the parity frame into the page. Order does not matter, so there is no race between a page and its deltas. The price is that a
contribution cannot be repeated, so no view may come until the rebuild ends. That costs nothing that was promised: a second loss then
freezes the guest anyway, and a joiner can wait.

**Untouched memory is not rebuilt.** A parity page gets a frame with its first delta. If it has none, the page was zero in every slab.

**A move is a rebuild from a mirror.** To move a slab, one view adds a mirror on its new home, and the next has the new home inherit it.
The stripes of the new layout are seeded at the same time, beside the old ones, so there is no unprotected moment. Failover, join and
drain are then the same code on a node, and differ only in what membership puts in the view. The price is that both sets of parity
exist during a move, and a tight cluster spills to disk meanwhile.

**Evidence.** The simulator's ledger knows each page's content as of every epoch, and compares it at every handover after a failover.

## Repair by reading

**Problem.** A second loss needs a view in the midst of a rebuild, which contributions forbid. Repair was also slow: seeds went out once an epoch,
a shard rebuilt one page at a time, and the home of the short last slab won every tie for parity.

**Options.**

| | Why not |
|---|---|
| Decode a row only when all answers are of the reader's epoch, and ask again otherwise | Answers must be buffered, and reads must stop from staging to the commit. Epochs in a repair last 4 ms, so that is most of the time. |
| Have the holder keep the last commit's deltas, to bring an old answer up to date | Its log of deltas is unmerged, so finding a row's deltas is a scan. |
| **A bit for each slab in each row, and answers with two versions** | Built. Each answer is added by itself, and the bulk lane's marker proves that one of its versions fits. |

Only a miss, which takes the pages lane, can get an answer that is too old. It is asked again on the bulk lane, since on a congested pages lane it could be overtaken every time.

**Measured** with `spanvm-bench storm --gigabytes 3 --nodes 8 --cpus 128 --home victim`, with all nodes on four cores of a busy host. Old and new ran alternately.

| | Pause, s | Protection back, s | Misses' 99th percentile, ms | Worst miss, ms | `repair_vs_floor` |
|---|---|---|---|---|---|
| Mirrors, before | 2.62, 2.56, 2.33 | 8.2, 10.1, 10.2 | 11, 25, 25 | 188, 200, 183 | |
| Mirrors, by reading | 2.75, 2.92, 2.63 | 6.4, 7.3, 5.5 | 26, 29, 24 | 456, 474, 426 | 33, 41, 25 |
| `--tight`, before | 2.40, 2.40, 2.41 | 19.2, 17.5, 15.8 | 40, 40, 36 | 124, 92, 99 | |
| `--tight`, by reading | 1.88, 1.89, 1.91 | 10.9, 12.7, 14.9 | 23, 31, 32 | 154, 256, 406 | 47, 65, 71 |
| Mirrors with a second parity, once | 1.99 | 20.7 | 35 | 204 | 68 |

The bar of 3 for `repair_vs_floor` is far off. The floor is 0.2 s for the busiest node's 0.58 GB, while detection alone takes 1.6 s, and seven nodes and their vCPUs share the four cores.
With mirrors the pause grew by 0.3 s. The likely cause, which was not isolated, is that `Hold` keeps output back for longer when the repair looks quick enough to end in time.
The gains of reading and of even holders were not measured apart.

**Holders** are chosen by load in whole slabs, and then by the fewest stripes shared with the same homes.

**Writes by the line** go into a log of 14-byte records, which is never merged. A random 8-byte update costs 134 ns in `examples/cost.rs`: 78 to write and log it, 22 to stage,
6 to receive and 28 to commit. With merged deltas it cost 1,137 ns and 29 bytes. A read for a repair needs one page's records, so it indexes the log when it first asks.

**The exhaustive model grew** from 0.8 to 17.8 million states, since answers are now in flight across every step of an epoch. Delivering at once the messages whose order cannot matter,
and reading both rows of a slab together, leaves 3.2 million. The two models with writes during the repair have demands only in `make test-models`, and a smaller one has them always.
`protection/tests/repair.rs` tries long columns, and views at any step.

## What a repaired byte costs

An idle toy guest with 2 GB of random bytes lost one of four nodes. The others then read 3.08 GB, and each sent and received 1.03.

| Seconds of a core for each GB, both ends together | |
|---|---|
| TCP on loopback | 0.55 |
| AES-GCM | 0.16 |
| Reading the page and adding it to its row, which wait for RAM | 0.35 |
| **The roofline** | **1.05** |
| Five more copies | 0.2 |
| The host's first touch of the new parity, which a full node does not pay | 0.2 to 0.6 |
| Look-ups and polling, none above 0.05 | 0.5 |

So a link of 25 Gbit/s takes about five cores, where three would do. With two cores for each node that repair took 1.7 s, which is four to five times what plain TCP takes for 1.03 GB.

**Random bytes hid the worst case.** A page of pointers or small numbers was encoded and applied byte by byte. A page with three quarters of its words in use now goes verbatim. Without a network and in the cache,
such a page takes 0.7 to 1.0 µs, against 6.1 to 7.3, and up to four times the bytes. We had expected a gain for random pages too, and found none: 2.5 to 3.2 s from the kill on three cores, against 2.6 to 3.0.

**`repair_vs_floor` stays far above 3.** In a storm of 1.5 GB, with five nodes on three cores, it was 29: 0.5 s to notice the loss, 1.1 s that belonged to the guest, and 1.7 s of repair beside its misses, over a floor of 0.11 s. With two parities it was 28.
On one machine all nodes' bytes share the cores, while the floor counts one node's.

**`status`** gets the sum of all nodes' parts from the markers' tallies. Asking every member gave too little whenever some answered late.

## Keeping the spare parity

**Problem.** Both parities of a broken stripe are filled anew, although one is still complete. An idle guest with 1.8 GiB lost one of six nodes, on four cores, and the rest read 2.6 GiB.
At 1.05 s of a core for each GB, the roofline is 0.75 s. It took 3.6 to 4.5 s, of which a second is the grace, and 4.9 s with round trips of 19 ms. So the window is not the limit there.
The profile is flat but for copies (16%) and clearing new pages (10%), which leaves the number of bytes.

**Tried.** The failover makes each broken stripe again around its spare parity, where a member is free to hold the other. The holder uses one column for both. One run of each:

| `--node-memory` | MiB read, before and after | By the busiest node | Seconds from the kill |
|---|---|---|---|
| 2G | 2,708 and 1,504 | 615 and 453 | 3.96 and 2.74 |
| 1500M, where no stripe was made again | 2,707 and 2,707 | 792 and 792 | 3.60 and 3.09 |

The second row shows that half a second is noise, or due to other changes between the two builds.

**What failed.** The holder first gave the column its old name back whenever the next view lacked the new stripe. But that stripe may itself have become degraded. The simulator found this.

**It is not in use.** It passed the simulator's `two_losses`, but the other suites were not run on it. The commit "Keep a broken stripe's spare parity, and fill only the other" has it, and
"Take the kept spare parity out until the whole suite has run on it" removes it.
