# Links that are learned, and long passes

**The problem.** A pass of runahead finds only the first line of each chain, since a guessed pointer leads nowhere. Resumptions found the rest by running the
program again from each miss, which cost as much as the real run. Sweeps of a chained table missed once for each item. A pass also ended whenever it had to guess its own input.

**The choice.** Chunks learn *links* from the real run, and follow them with no guest code. `cpu/src/runahead/links` has them, and
`engine/src/dispatch/chunk_run/ahead.rs` the order of batches. Resumptions stay, for lines that depend on a computation. Owned lines use none of this.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is learned? | A shape for each instruction that *misses*: the words around its address that are used next, and which are followed. | A shape for each load of a pointer. That misses items whose pointer came from a near page. A fixed item of 56 bytes with its link first, which the code had. |
| How? | By interpreting up to 12,288 instructions, once in 32 to 1,024 round trips. Values are matched with later addresses. | Hooks in translated code, which see no near loads. Tracking registers, which loses a value that is spilled. |
| How deep? | While the product of the links' odds is above 1/64. | A fixed depth, which explodes on a tree. |
| How is an array followed? | A scan knows the next twelve absent items, and moves on when the hart or a pass comes to one. | Keeping arrays of pointers far, so that a pass guesses them. That needs a rule for grains, and a guess at what a pointer looks like. |
| Hot counters | The follower runs inside the translator's errand, in one stretch of the interpreter. | A second copy of the code between a load and its branch. It would serve only that pattern, and was not built. |

## What each change gained

*E. coli*, tight, from suspended guests, with far pages forced: **ten nodes of one core each,** 20 vCPUs, and no added round trip. These are single runs of two seconds on a shared machine,
with temporary switches in one build. Differences under 15% are noise. **No switch was timed on three cores a node, or from start to end.**

| Switched off | Where | MIPS without | With | Counts a second, without and with |
|---|---|---|---|---|
| Links and scans | idba, counting | 469 | 700 | Lines from resumptions: 365,000 and 20,000 |
| | second pass | 392 | 438 | The same: 1,060,000 and 1,400. Lines fetched: 1.6 and 2.4 million |
| | refreshing | 67 | 80 | Single misses: 27,600 and 22,400 |
| | indexing, one thread | 71 | 107 | |
| | aligning | 265 | 288 | Lines fetched: 1.2 and 2.6 million. These are two builds. |
| | walking | 203 | 195 | |
| | abyss: loading, extending, checking | 441, 178, 184 | 429, 224, 212 | It has few pointers. Checking is of two builds. |
| | the counter | 46 | 44 | It has none. |
| Scans alone | idba, refreshing | 88 | 87 | Round trips: 44,600 and 34,000 |
| Buying pages that are read densely | idba, counting | 472 | 526 | Round trips: 26,800 and 17,600. These are two builds. |
| Buying the array at which passes end | the same | 671 | 700 | Passes that end there: 21% and 16% |
| Following inside the errand | the same | 641 | 700 | 400,000 loads are followed |

Prefetching the ways took `Peeked::proposals` from 0.76% of the counter's cores to 0.26%, with a fifth fewer lines. MIPS did not rise: that build's runs gave 41 for the counter and 312 in the second pass, against 53 and 438.

With one core a node, a vCPU runs for under a fifth of its time. So savings of CPU show less than they should, and round trips show more.
Between two rounds of counting, the sweep, the write-out and the refreshing took about 12 s there.

In a whole run on three cores a node, the stragglers waited 60 to 70% of their time for single lines. Our guess is that conflicts had made every plan fail, after which a round of
trials cost 100,000 misses. For chunks it now costs about 3,000. **That change has not been timed.**

## What failed, and wrong guesses

- **Ending an item's visit when its instruction ran again.** A loop reads idba's keys, so only the first word was learned, and links gained nothing.
- **Going on while that instruction stayed within 128 bytes.** Neighbouring k-mers are allocated side by side, so the item seemed to have three lines. Only a step of one word now goes on.
- **Counting only absent items against a batch's room.** In the one run of abyss's checking with that build, two nodes were lost. We take the cause to be a step that
  followed every path through a graph that was all present. The logs were not kept, and it has not recurred since all items count.
- **Forty-eight accesses for a visit.** A sweep loads an item's link thousands of instructions after its key.
- **Plain odds along a chain.** Hits stop early and absent keys go to the end, so the fourth item was left out: ten misses for each pass. A chain now takes the square root.
- **Traces of 4,096 instructions** saw too few steps of an array whose items take long. One that ends in a likely array now has sequels.
- **A scan that moved on at the end of its array** dropped the window that the hart was still in. A scan also lost the array's own lines at each sweep. A test found both.
- **That links had caused a stall in the simulator.** With late faults and few frames, one seed in 120 ran out of time with them, and one in 120 without.
  In the one that was traced, all vCPUs were on a node of eight frames, where no chunk can keep its code and page tables, and each access waited for ten such chunks.
- **That counting such a false start as five failures would cure it.** Three seeds in 240 still run out of time, and [the cause was another](progress-in-chunks.md). The tests' own seeds pass, but
  two earlier builds each failed on one of them, and any change of timing can draw another.
- **Keeping a scan while its lines are used** did nothing for refreshing (80 and 89 MIPS), where 1,450 items a second are still missed. The cause is not known.

## What is left

- A chain is fetched whole, though a search stops at its match. That is up to twice the lines. Learning where the hart keeps the key would let links stop there too.
- A round of links is sent for any two lines, however unlikely they are.
- Aligning still waits for single lines of contigs, whose addresses are computed. The graph's walk waits for every line, and needs walkers.
- The pass and the real run still have separate stores of lines. The profile is flat: translated code has 10 to 13% of the cores, and no function of ours over 3%.
