# Checking every state, and reading for races

The simulator samples whole clusters. A flaw that needs one exact order of a dozen messages can hide from it, so
`crates/checks/sim/tests/exhaustive` visits every state of small clusters of the production `Directory`, `Holdings`, `Epochs` and
`Vault`. It found no flaw in them. Times are CPU seconds on a busy shared machine.

| Model | Bounds | States | Time |
|---|---|---|---|
| Directory | 3 nodes, 1 vCPU each | 51,556 | 0.8 |
| | 3 nodes, with 1, 2 and 1 vCPUs | 295,860 | 6 |
| | 3 nodes, with 2, 2 and 1 (run once, left out for its time) | 1,577,717 | 33 |
| Directory, with one node that seals and moves | a copy: 1 and 2 vCPUs; 3 nodes | 12,777; 149,076 | |
| | the home: 2 and 1 vCPUs; 3 nodes | 27,860; 252,336 | 5 elapsed, for both rows |
| Commit and rebuild | 3 writes and 2 epochs, a loss, 2 epochs | 802,022 | 6 |
| | 2 writes and 2 epochs, a loss, 1 write and 2 epochs; writers on any node | 1,275,298 | 14 |
| | 2 writes and 1 epoch, a loss, 2 writes and 3 epochs | 1,271,639 | 24 |

The last three rows are from before [repair by reading](rebuild.md#repair-by-reading), which has more states.

## How the models stay small

The search is 70 lines of our own. `stateright` was not tried: it wants states that can be copied and hashed, and a vault
owns frames.

- **The directory needs no bound on how much happens.** A page's bytes are one bit, "the latest or not", every TLB takes all
  that it may, and every writer writes all the time. Misses, evictions, cuts, slow unmaps and slow unpins repeat without end.
- **A vault is replayed instead of copied.** Each state of one node is kept as the inputs that lead to it, and each pair of a
  state and an input runs once. A cluster's state is then three numbers and its messages.
- **States are hashed by their `Debug` text**, so a field that is added later is part of the state without anyone's care. The
  order of a hash map can make one state count twice, which costs only time.
- **That has a price.** A count of each copy's uses, which only chooses what a new view fetches first, became part of the state too,
  and the search was stopped at 2 GB with no end in sight. That one field is now cut from the text, and the numbers of states are
  exactly what they were before it came.
- **The second loss is the judge of reseeding.** Once the survivors have a whole commit, either may be lost, and the last
  node must have every page.

The first version let a node seed two rows in an epoch, which is the whole slab. It passed, and never had a parity half
seeded. It is one row now.

## Would they notice?

Sixteen changes were made to the production code by hand, one at a time. Fifteen were caught. The search is breadth first, so
the steps are the fewest possible, within the bounds of the test that found it.

| Change | What the search said | Steps |
|---|---|---|
| A write recalls only the first reader | a writer is not alone | 10 |
| A written copy is released without its bytes | a node reads an old value | 9 |
| A release serves only one waiting request | a vCPU waits for ever | 13 |
| Any grant of a held page counts as an upgrade | a grant is refused | 5 |
| A page is evicted with its request in flight | a grant is refused | 9 |
| A recall does not wait for pins | a pinned page is taken away | 6 |
| A page that is being unmapped can be looked up | an assertion of `Holdings`, since the model then cuts too early | |
| Of two pending recalls, the milder wins | **not caught** | |
| Undo is applied earlier epoch first | wrong content | 5 |
| Staging does not contribute a page before it changes | wrong content | 39 |
| A contribution is of the live page, not the committed one | wrong content | 25 |
| The row at the seeding cursor sends deltas | wrong content | 16 |
| A new view commits the staged parity | wrong content | 12 |
| Pages are staged before the markers | wrong content, only with writers on other nodes | 15 |
| An epoch is reported before the bulk markers | a marker is refused | 11 |
| A node is whole before it has seeded | wrong content | 15 |

The one that was not caught seems to change nothing. A home sends a second recall only after a release, so two can be pending
only while the page is on its way out altogether.

Three more were made when sealing and moves were added, and all were caught: sealing a page whose upgrade is in flight (7 steps),
upgrading a sealed page in place (7), and waking a waiter that has moved away (4).

## What they do not cover

One page at a time in the directory, so not the rule that pins rise with the address. No stripe wider than 2+1, no planned
view, no checkpoints of vCPUs, and a stand-in for the log. The few lines that join the state machines are the test's own, not
the engine's. Those are left to the simulator: `tests/seeds.rs` runs 300 seeds of network faults and 200 of all faults (695
faults, 900 views, 180 rebuilds), and replays 40 on a second thread, with identical reports.

## What only reading found

Neither the search nor the simulator has threads, so the locks, the gate, the seats, the alarm, the clock and the workers'
sleep were read for races.

**A worker could sleep through the alarm.** Whoever answers the alarm sets it to "never" for a moment. A second worker could
read that, be delayed until the first had gone to rest, and then, as the last to rest, sleep on the sockets with no time
limit. A peer's heartbeat would end that, but a guest on one node would hang. The alarm is now read after the worker has
stopped counting as awake. The hang was never observed. With the alarm read early again, `the_listener_wakes_for_an_alarm_that_another_worker_has_set` fails.

**A refused fence changed the count of the one in progress.** Only a faulty peer could cause it. It has a test now.

**A move could end a fence too soon.** A fence waits for its targets' device accesses, and a move ends all fences. If the node with the
devices had no vCPU of its own, nothing made it wait for the letters that crossed the cut, so the fence's sender could have reached a
device before the access that it had waited for. Every node now counts those letters as one more arrival. This was never observed either.
`node_with_no_vcpu_still_waits_for_the_messages_that_crossed_the_cut` holds the count, but does not provoke the race.

**TLBs were bounded for the guest, and not for the node.** They are outside `--node-memory`, and with 384 vCPUs gathered on one node they could
have grown to 36 GB. A node's now stop at a nominal 2 GiB, which is 2.8 GiB if every window grows too.

## The two tests of membership that were changed

Both changes are told in `views-and-the-log.md`, and were checked in a separate review. The earlier versions were
never committed, so the check is of the tests as they stand.

- *The large cluster.* The model engine was wrong and the test was not: the real engine cuts every 4 ms until it is whole, so
  one cut at the end of seeding is, if anything, less than it does. The test now also requires that its victim is the leader,
  that nobody else is evicted, and that the new view *commits* within the same 2.5 s. Its figure for traffic leaves out
  commits, as its epochs last 1,000 s.
- *The crash during a drain.* The old expectation was wrong: three nodes with half of the RAM each hold the slabs and the
  parity and nothing else. The same workload is kept with an exact outcome, and the roomier one keeps the old demand. But the
  outcome depended on whether the crash overtook the drain, and nothing showed that one ever did. The test now requires both
  cases (52 of 100 are overtaken), that every member gives the reason and names the node, and that a drained node is told so.
