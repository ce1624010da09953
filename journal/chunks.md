# Chunks that commit by value

**The problem.** On *E. coli* the vCPUs are gathered nearly all the time, so nine of ten nodes' cores are idle. Spread, they own
lines, and an assembler takes a lock or adds to a counter at every insertion, so nearly every batch waits for a recall.

**The choice.** Spread vCPUs leave shared lines at their homes, run chunks on copies, and have the homes check and apply each
chunk. [The architecture](../docs/architecture.md#chunks) has the rules, and [checking-chunks](checking-chunks.md) the checks.
It is off by default: see [refused-work](refused-work.md). This entry has the design and its first timings. [The assemblers on chunks](assemblers-on-chunks.md) has what followed.

## From start to end

Ten protected nodes of three cores and 20 vCPUs, on a machine that ran nothing else. The two builds took turns, and the answer of every run that ended was checked.

| Seconds | a5f9634 | With chunks | At |
|---|---|---|---|
| idba, *E. coli* (`assemble --genome coli --job idba --guest-mib 768`) | 611, 553, 664 | 649, 585 | 6a72221 |
| The counter, tight (`assemble --genome coli --job kmers --guest-mib 1472 --figure kmers`) | 92, 82, 112 | over 125, 56, 91 | 5103389 |

**idba gained nothing.** Its third run was cut off, and its second spilled 1.7 MiB, which the benchmark counts as a failure. That build has only the
first three changes of the table below. By its counts of runahead, it was gathered for most of the time.

**The counter gained nothing reliably,** where the aim was 13 s. The run that timed out had the busiest host. Why ten nodes are slower than four has not
been traced. The suspects are trials of gathering, the first touch of the table, and batches that are split ten ways. Take a timeline on ten nodes first.

With default settings, idba on *H. pylori* took 86, 93 and 84 s at 5103389, against 88, 79 and 82.

## The design, and what else was weighed

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is a chunk undone? | It runs a copy of the hart. Checkpoints, interrupts and moves see only the real one. | Saving and restoring the real hart: every reader of a vCPU would have to know of chunks. |
| Who else may use a near page? | A vCPU's chunks have their own TLB, which counts as in use for the whole chunk. The usual revocation then does the rest. | A state for each page in the node's cache: a second protocol. |
| A peek at a page that is away | The home answers with what it has, and recalls the page. The commit catches a stale answer. | Waiting: two chunks that each guard the other's page would deadlock. |
| A home that cannot say yes | It says busy. The chunk is undone at once, and the home says when to try again. | Waiting with holds needs deadlock avoidance. Preparing again in a loop loads the home that is behind. |
| Hot counters | A word that has failed a chunk has its loads followed until the value is dead. The home keeps the resulting bounds by escrow. | Marking them by hand. Running the chunk again under a hold, which serializes all vCPUs. |
| Gathered vCPUs | They keep owned lines and scouts. | Chunks everywhere: see the lone thread below. So nothing is deleted yet. |

## What each change gained

Four nodes of three cores and eight vCPUs, with spreading and far pages forced. idba ran from suspended guests, for six seconds
in a phase. The host was shared and its speed drifted twofold, so trust the counts and not the MIPS. All are single runs.

| Change | Where | Before | After |
|---|---|---|---|
| Pages of regions that chunks write all over are not used whole; only reads pay rent | idba, counting, *H. pylori* | 1,100 to 3,500 revocations that end a chunk, on a node in 4 s | 100 to 370 |
| A pointer's target is fetched with the next line | idba, second pass | 324 MIPS | 425 |
| No commit inside a lock for a claimed word | idba, histogram | 48,000 chunks a second, 19 MIPS | 900, and 44 |
| Streams of input buy their pages | idba, second pass | 20,000 round trips on a node in 4 s | 8,200 |
| Peeking at what an array of pointers leads to | idba, refreshing | 80 to 100 MIPS | 141 to 174 |
| A resumption stops where it would repeat the pass | the counter | 31 instructions of runahead for each real one | 3 |
| Runahead sees the rented pages that the chunk has whole | the counter | 75,000 to 120,000 blocking misses a second | 5,000 to 7,000 |
| Decompressing for under 300 instructions starts renting | the counter | not renting after 12 s | chunks after 5 s |

Ending a chunk just before the end of its trail, and following several hot loads at once, have no figure of their own.

## What failed

- **Chunks for a lone thread.** idba writes its table out with an iterator that hashes each item to find the next bucket, so runahead
  finds nothing. That ran at 10 MIPS, one round trip for each item.
- **Chunks on a small table.** While idba counts *H. pylori*, more instructions were undone than committed, nearly always for a different line. By our estimate a chunk
  reads 400 of 300,000 buckets while the others write 2,800. Gathering wins there.
- **A run queue for each worker,** to keep a vCPU's lines in one core's cache. Runahead's time fell by 31% and the waits rose by as much.
- **Ending resumptions that meet,** forcing the deepest plan, 60 rounds, or 8,192 ways for 18,432. None beat the noise.
- **A wrong guess:** the counter's blocking misses looked like a learner that had given up. Cheaper trials did not cure them. Its table of
  bases shares a page with its code, which was mapped and also counted as rented, so runahead guessed zeros for it for ever.
- **Ageing lines after one generation** made runahead judge useful passes as useless. They now last for two.

## Where the time goes

In idba's second pass a vCPU gets through 65 MIPS and 350,000 lines a second. Of its time, runahead takes 26%, the real run 17%, building
and sending requests with its own home's share 15%, waiting for peeks 19%, and the kernel's ticks 11%. Most of that is misses in the
host's caches. The floor for a line is about 0.7 µs of CPU, and this is 2.9 µs of a vCPU.

| MIPS a vCPU | Here | The prototype, tuned by hand |
|---|---|---|
| idba: refreshing | 22 | 39 |
| second pass | 65 | 113 |
| aligning | 47 | 90 |
| abyss: loading | 41 | 175 |
| extending | 36 | 90 |
| checking | 36 | 63 |
| the counter | 14 to 21 | 43 |
