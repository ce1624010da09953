# One busy home

**The problem.** abyss loaded its filter at 500 MIPS, which was half of the job. One thread zeroes that filter, so Linux keeps all of it on one node. We had no profile of that node.

All figures are from AMD EPYC cores, with 50 µs added to each round trip, *E. coli*, and no hub. *Thin* is ten nodes of one core. *Fat* is seven such nodes and one of three cores,
with 16 vCPUs, and with the filter bound to the large node by a preloaded `malloc`. Both ran beside other work, once each.

## What the time was

- **The home was the limit.** Thin, its core was never idle, and spent 0.6 µs on each fetched line, while the other nine mostly polled. No function had a tenth of that. The table of holds had an eighth, in the host's misses.
- **The kernel's pages were slow for the same reason.** Each tick's page has a copy on the busy node, which answers a recall after 1 to 3 ms.
- **The reader spent most of its time between turns.** A trace of its slices showed 3 to 4 µs for a record within a turn, and then twelve laps of one vote each, at 1 ms or more. A turn's first 2 to 5 ms went to fetching its pages.
  So the busier the home was, the less the reader read, and a third of the vCPUs idled.
- **A home of three cores mostly answered with one.** Its own vCPUs need no round trip, so they are nearly always ready, and their workers left the lanes to the spare one.

## What was chosen

| Change | Where | Without, MIPS | With |
|---|---|---|---|
| A turn that is used up is followed by one twice as long, up to 40 ms. The pause is four laps and a quarter of the turn's time. | `policy/calls.rs` | Fat, from 10 to 35 s: 880. Thin, from 30 s: 430, with a third idle. | 1,090, and 580 with none idle, **for this row and the next together** |
| A vote is checked with no lock first, and refused there if it is stale. The holds' buckets are prefetched, there are twice as many, and their chains carry a hash of the line. | `memory/far_asks.rs`, `chunks/holds.rs` | The vote, the holds and their lock: 16% of the home's samples | 11%, at a quarter more lines |
| When the spare worker has found messages in twelve polls in a row, the others empty the lanes between their slices. | `policy/workers/rush.rs` | Fat: 1,136 and 1,163. Ten nodes of three cores: 658 and 718. | 1,218 and 1,263; 755 and 761 |

The last row was switched on and off every 2 s within one run, and each figure is the mean of seven or eight such stretches. The second of each pair also has the shortcut below.

## Not chosen

| | Seen | Why not |
|---|---|---|
| Interleaving the job's memory over all nodes, by `set_mempolicy` | Thin, before the changes above: 840 to 970 MIPS for 430 to 500 | Every private heap and every fill would then be remote, and a server's cache is a twentieth of its memory. Stock Linux cannot do it for large mappings alone. A table of the user's size is spread anyway. |
| A home does not note who peeks at a shared region, since the vote names the same pages | 1 to 9% | That is within the noise, and a region would take twice as long to count as one thread's again. |

## All three together

**The gain is about a tenth, and the runs vary by nearly as much.** The first row's pair above has not been repeated.

| MIPS, in loading | Before | After |
|---|---|---|
| Fat, in turn, from 10 to 35 s | 854, 892 | 1,004, 924 |
| Ten nodes of three cores that ran nothing else, once each | About 760, from 10 to 44 s | About 760 in the run before it, and 985 in the whole run after it. Both had the shortcut. |

That whole run, on e86e697a with the three changes and the shortcut, took **239 s,** with 99.94% of the genome's 31-mers and 31 others. It has no partner. The old code loaded half as fast again on that host as it had on the hosts of
the runs of 341 and 429 s, **so much of the difference is the host's.**

| Phase | From, s | G | MIPS | Half, 90% and all nodes done, s | The vCPUs' time, in % |
|---|---|---|---|---|---|
| Loading, but for its start | 8 | 91 | 985 | 90, 92, 92 | votes 31, running 22, batches 20, a busy home 11 |
| Copying the filter, and the start of extending, as the sum of five rows | 100 | 53 | 1,390 | | idle 9 to 44, running 21 to 31 |
| Extending | 138 | 130 | 2,298 | 57, 57, 57 | running 33, idle 14, votes 13, batches 9 |
| Checking, and the end | 194 | 122 | 2,738 | 20, 44, 45 | idle 52, running 22, a busy home 11 |

The counter has gained nothing. It took 16.9 s before, 17.2 with the first two changes, and 17.7 with all and the shortcut, once each. On three nodes of three cores it did 297 to 323 MIPS whether the other workers helped or not.

## What stands in the way

1. **The filter still has one home,** and vCPUs wait half of the loading for it. One vote in five is stale.
2. **That run's end was one thread at 4 MIPS,** for up to 25 s. It was in `free`, and fetched its lines with 8,000 round trips a second. We take it that its heap was on another node. 205fca42 came after that run, and has not been timed on such an end.
3. **The counter's vCPUs run for half of their time,** and 2.3 instructions of runahead go with each real one, since a probe that leaves its line takes a second pass. They wait 23% for batches, 13% for votes and 5 to 16% for the kernel's pages.
   A vCPU does nothing during a vote. Its next pass could run then, but a chunk that is prepared does not run, and a vCPU has one request at a time.
