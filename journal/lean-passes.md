# Lean passes, and a dense store of lines

**The problem.** In the parallel phases on chunks every core was busy, and the slowest vCPU did a fifth of the others' work while it waited for single lines.
A pass copied each line that it read, and saved a resumption at each miss. Lines lay at random in a cache of 2 MB. Plans were chosen by trials that had to be saved up for.

**The choice.** A dense cache with a memo in translated code, passes that read lines in place and run again over their trail, and a planner that goes by counts and remembers little.
Owned lines share the cache, the memo and the store buffer, and keep their resumptions and their trials.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Lines that depend on other lines? | Links, and then a *repair*: a later miss runs a pass over the lines that have come, up to the trail's end. | Resumptions, which save 768 bytes at every miss. A repair that slides on into new lines saves a round trip, but keeps lines two or three times as long before their vote. |
| How deep? | Three times as far as the last pass was of use, if that was to its end. Otherwise it falls by three eighths a pass. | Fading sums for each depth, in which an old failure can outlast any number of successes at another. |
| Which guess? | The one that gets more of a pass's first 32 lines used *before the next miss*. | The cost of a used line. On zeros, a pass through a Bloom filter finds the first probe of a thousand reads, and all are used in the end. |
| When not at all? | One miss in up to 32, after four failures in a row. One success ends that. | Savings of a part of each miss's cost, which took thousands of misses. |
| Where do lines lie? | In the lowest free way, found by hash chains. A line is copied only at its first store. | Eight ways to a set, which scatters 4,000 lines over 24,576 ways. A second cache for chunks, which would need a second stub. |
| Stores that fetch nothing? | Not built. | None of these phases seems to write far lines that it does not read. That was not counted. |

## What it gained

Single runs of two to four seconds from suspended guests, with 50 µs added, on an AMD EPYC that much other work shared. **The same work took up to 1.6 times as long from run to run,** so trust counts and large ratios.
Nodes had more than the tight budget, since the guests spilled under that. No figure here is from ten nodes of three cores, or from a whole job.

| MIPS | Shape | 7fefea31 | Now | Counts a second, before and after |
|---|---|---|---|---|
| idba's second pass | *E. coli*, 20 vCPUs, ten nodes of one core | 367 | 657 | The slowest vCPU over the median: 30% and 68% |
| idba's counting | the same | 689 | 574 to 783 | **No gain.** Single misses: 6,100 and 2,300 to 4,100 |
| abyss, extending | the same | 163 | 174 | Single misses: 2,275 and 450 |
| abyss, checking | the same | 187 | 286 | Single misses: 4,575 and 74 |
| idba's second pass | *H. pylori*, 6 vCPUs, five nodes of two cores | 206 | 427 to 489 | The first had less memory, and spilled more. With the same, the first change alone did 269. |
| idba's counting | the same | 317 | 435, 460 | Single misses: 5,580 and 2,780 |
| idba's aligning | the same | 186 | 253 | Single misses: 6,780 and 3,690 |
| The counter, from its third second on | *E. coli*, 5 vCPUs, the same nodes | 69 to 102 | 135 to 143 | With trails of 1,800 lines. The limit that was kept is 2,560, and was not timed. |

The later builds also had other changes of the same days. The planner, the repairs, the dense cache and the memo were built together. These were timed apart, by temporary switches in one build:

| Change | Measure | Without | With |
|---|---|---|---|
| Narrow windows | µs of passes for a million instructions: the second pass, and the counter | 2,991; 14,472 | 2,403; 9,968 |
| Trails of 1,800 lines and not 4,000 (the limit is now 2,560) | The counter's µs on a core for a million instructions, and the part that was undone | 22,535; 40% | 14,109; 8% |
| A floor of 512 lines and not 1,024 | Counting: MIPS, and instructions undone for 100 that were kept | 604; 62 | 651; 54 |
| Covered bytes in the memo | Counting: MIPS | 700 | 651, so **no gain was shown** |

Prefetching the next ways, copying only written lines, and prefetching a home's users were not timed apart. Each answers a miss that `perf` showed: the last took 120 ns a line.

## What failed, and wrong guesses

- **That a few hundred kilobytes stay in a core's cache.** The hottest instructions of a pass were loads from tables of 64 KB that it had used a millisecond before. A line passes through about 600 bytes
  of buffers between its guess and its commit, so a trail of 4,000 pushes everything out.
- **That an access to a far line costs nothing before the stub.** It first reads the window's row for its page, which for a large table is a miss of the host's TLB. That was a quarter of translated code's samples.
- **Smaller trails for all.** With 2,048 lines in all the second pass spent less on its cores, and twice as long waiting: 416 MIPS for 489.
- **Not growing a pass whose end was dry.** abyss's extending ran 43% fewer instructions ahead, but took a third more round trips. MIPS were the same within the noise, and trips are dearer on real links.
- **Looking for the window only when a search had found a page.** Any search may grow the TLB's table, which may give an idle window back. Reading found that, and no test has reached it.

## What stands in the way

- **Counting is bound by messages and by true conflicts.** It sends about 290 messages for a million instructions, and half of its trails go stale, probably for buckets that others have filled. Shorter trails trade one for the other.
- **No vCPU was seen to lose its passes, but the slowest still does 30 to 60% of the median** over two seconds of counting on ten single cores. It now waits for the guest kernel's pages, up to 44% of its time, or for batches, and for single lines 10% at most.
- **Following links** costs about 250 ns a line, in misses that come one after another, and is a sixth of a vCPU's time on a core in the second pass. A chain is still fetched whole.
- **The counter runs each instruction 3.3 times:** a pass, a repair for the one search in thirty that leaves its line, and the real run. A pass also waits 90 ns to learn that a page is rented.
