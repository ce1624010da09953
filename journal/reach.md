# What the fault tests reach

Gathering became the default, and `spanvm-verify` went on passing. That proved less than it seemed: a race between vCPUs on one node is no
race between nodes. Nothing said where the vCPUs had been. All runs below were on two 8-core machines, with a cluster on each.

## How it showed

Each run now adds up the counts in `status`, and notes whether the last `status` before each fault had all vCPUs on one node.

| The toy's scenarios, with the defaults | Faults that struck gathered vCPUs, in two runs |
|---|---|
| `counter`, `interrupts` | 8 of 8 each |
| `race`, `memory` | 6 of 8 each |
| `litmus` | 5 of 8 |
| `shootdown` | 4 of 8 |

Linux was gathered for 26 of 28 faults. None of the 25 scenarios evicted a copy, and they had a handful of turns between them. Only
`each-node` had a hub.

The planted bugs said the same. `two-writers` and `accepted-old-view` escaped all four of their seeds, and `dropped-delta` needed the fourth.

## What was done

The old scenarios stay as they were, since they test what users run. Twelve more keep the vCPUs spread, crowd them on two cores, or leave
so little memory that there is a hub (`docs/promises.md`). Each takes 10 to 30 s. One that is meant for a path fails if it does not reach it,
so that the next change of policy cannot empty it unnoticed. All but `spread-zombies`, which came last, also passed once on two cores.

The three planted bugs now use spread scenarios, where each was caught with its first seed. `accepted-old-view` takes in old write-backs too.
`dropped-write-back` and `unheard-fence` are new, and were caught before any fault. That was also before the vCPUs had gathered.

The exhaustive model of the directory ignored write-backs, and could: its writers wrote all the time, so every release had its bytes. It now has
a node that writes only now and then, and finds an old value if a write-back is lost.

## Wrong guesses

- The slow links and their five seconds were expected to break. The worst pause was 3.03 s. What was wrong was a run that passed: `cut-links`
  took 248 s (`bugs.md`).
- A hub was first taken to be any node without slabs. A node that has just joined has none either, and so every scenario seemed to have hubs.
- The first test for a turn that outlives its address space passed with the bug put back. The invariant was checked where a turn runs a piece,
  and the bug was where it steps. The test stops a node now. It does not show an old translation being used, which nobody has seen.

## What `spanvm-verify` still does not reach

Markers by census, slabs on disk, and an unprotected guest's moves. `hub` always strikes the hub, but the vCPUs are gathered there for only
one or two of its four faults.

## `thrashing-lines` can miss its scouts

With chunks allowed, it requested 32,000 to 257,000 lines in 24 runs, where it had requested 178,000 to 371,000 in six before. One more run, seed 21 on four cores, requested 710, and failed only for reaching no scout.
So did seed 931798759, on a host that stole 15% of its time. Reach is read from `status`, which ends with the faults, and the counter had not got far enough by then.
The last fault now waits for a scout. The scenario also says `SPANVM_LINES=owned`, which is what `adaptive` meant when it was written.
