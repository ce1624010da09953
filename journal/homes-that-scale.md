# Homes that scale

**The problem.** A home checked each line of a proposal against every prepared chunk, under one lock for all of its far memory, and found each page by a search.
Twenty vCPUs hid that. A separate review timed it at 3 µs a line with 383 other chunks prepared. And a chunk that found a home busy was run again, though nothing was wrong with it.

**The choice.** Holds are in a hash table, far pages are in parts, peeks take no lock, and a busy vote is repeated without its chunk. The cost of a vote no longer grows much
with the number of vCPUs. **No whole job has been shown to gain,** since at twenty vCPUs the homes were never the limit: see the last section.

All figures are from an AMD EPYC of 32 cores that other work shared. Each run had its cores to itself, but not their caches or memory, and the same build varied by a third.

## What each change gained

| Change | Measure | Before | After |
|---|---|---|---|
| Holds found by line | ns a line, with 0, 20, 100 and 383 others prepared | 44–73, 190–243, 667–792, 2,811–3,234 | 22–28, 39–41, 43–44, 58–153 |
| All of the home's changes: that, parts, a flat table of pages, plain bytes | The samples in `spanvm_chunks`, far memory, `PageMap` and coding, for the counter on 4×3 cores with 8 vCPUs | 6.0% of the cores, 0.46 µs a fetched line | 4.8%, 0.47 µs |
| Voting again | idba's counting on 10×3 cores, in the prototype; not timed again here | 1,647 MIPS | 1,791 |
| Claims only after failures in a row | No figure of its own. The prototype had it with the last row and another change, on 4×3. | 405 MIPS | 650 |

The first row's "before" is the review's, for the vote alone. Its "after" is three runs of `cargo test --release -p spanvm-chunks -- --ignored --nocapture`, for the vote and
the release, on one core and with no guest memory to read. What growth is left is probably the host's cache: 383 proposals take about 4 MB.

The second row is one run of each, and shows no gain. Nor does the counter's speed. In four pairs of runs, taken in turn, the old homes did 87, 98, 94 and 111 MIPS, and the new 69, 113, 51 and 100. **So a small loss is not ruled out.**
In the first slow run unchanged functions took 1.7 to 2.8 times as long for a line, which points to the host. In the second, pages of the program were still bouncing. The old build also had one more change of policy.
The search for pages, at 1.5 to 2.5% of the cores, has gone from the profile. What is left is mostly the miss on the line itself.

## The design, and what else was weighed

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How are holds found? | Chains in a hash table, whose links lie with each chunk. Readers and writers have separate chains, so 383 readers of one lock's line never look at each other. | A map from line to holders allocates for each line, and [was slower than filters](assemblers-on-chunks.md). A table of hashes alone is not exact. |
| A hot counter? | Each adder walks the other adders of that line, which does grow with their number. | Sums for each counter: the bounds would need a heap. Few lines are such. |
| How many locks? | One part for two cores, and 16 at most. Each part is a whole `Home`, so to the protocol it is one more home, and the exhaustive search of two covers it. | The 64 shards of memory: a vote on 100 lines would take about 51 locks, each last held by another core. A commit still does, for the undo. |
| What does a peek lock? | Nothing. It reads the page's entry, copies the line, and reads the entry again, so that a frame which has gone to another page is not shown. | A lock for each part: a peek promises nothing, so it would guard nothing. |
| How often is a vote repeated? | 24 times for a sizable chunk, and once for a short one. It then counts as a failure, so the old steps to progress follow. | Never for a short one, as in the prototype: the simulator's chunks are short, and it would not have checked this. |

## What failed

On a node with many more vCPUs than cores, every vCPU has a chunk open, and one whose quantum ends waits a whole round with it. Two rules were built for that.

- 6ae97282 lets a quantum end only between chunks, and runs open chunks before any new quantum.
- 8bb0bd6f holds a crowded node's messages for up to 200 µs after a chunk's slice too, so that its vCPUs share their writes.

The counter ran on four nodes of three cores, with 50 µs added, on a table of 512 MiB that was faulted in beforehand. Each figure is the MIPS of four seconds.

| | Neither | The first | The second | Both |
|---|---|---|---|---|
| 152 vCPUs, in this order | 123 | 158 | | 186 |
| 96 vCPUs, in turn | 171, 155 | 146 | 87 | 137, 151 |

**The wrong guess** was to believe the first row. Neither rule lowered the share of chunks that were stale, and the first did not shorten the waits of `kernel-waits-behind-programs` in three pairs of runs.
1bb62768 removes both. A quiet host might tell otherwise.

Eight vCPUs did 51 to 113 MIPS on the same cores, a few seconds after they had turned to chunks. So crowding did not cost speed at this size, though 16 to 45 chunks were stale for each 100 that committed.

## Not built

- **A vote that waits at the home.** It can be free of deadlock, if only an older chunk waits, and only for a younger one's holds, never for a page. But in those runs 2 to 8% of the votes
  were repeats, and waits for a busy home were under 1% of the vCPUs' time.
- **Committing a lone home's chunk in one step.** The decision would be the home's, but a cut undoes an open chunk on the vCPU's node, near pages and all. It would have to wait for the answer. That would save one message of three, and no wait, since nobody waits for a commit.
- **Every core serving.** One thread still runs all of a peer's handlers. By arithmetic, at 0.2 µs a line, 38 vCPUs on each of ten nodes keep that thread 40% busy. That is not measured.
  Peeks could go to any worker with no more ordering, since they change nothing. Votes and decisions would need a queue for each vCPU, and markers would have to wait for those.

## Checks

The vCPU's side of the vote is now a state machine, `Coordinator`, which the exhaustive search runs in place of its own imitation, repeated votes included. It asserts that a chunk commits only after every yes, and holds nothing while it waits.
A commit checks that the words of each line that it writes are as they were held. A random test compares the table of holds with a plain scan, for 200 vCPUs, and another damages proposals.
`races table` races locks, counters, signals and forks on real nodes, through a suspension, a drain and a kill.

The simulator runs a slice at a time, so only the real scenarios reach races between parts, or between a peek and a recall. `chunks-on-a-table` has four parts, and the others one.

## What stands in the way

The counter's aim is 12 s on ten nodes. It is far from that, and the homes are not why. On ten nodes 11 of its 20 vCPUs waited for the guest kernel's pages. On nodes whose cores were all busy, the homes took about 7% of them,
and building proposals 6%, nearly all in misses of the host's cache.

With chunks on, `kernel-waits-behind-programs` passes, since its median is under 5 s. But in each of four runs some command took 5.1 to 11.2 s. We did not find the cause, or compare that with gathered vCPUs.
