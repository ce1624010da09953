# Walkers, which are not in the product

**The problem.** idba's walk through its graph takes about 90 s on chunks. Each vertex has 2,600 instructions and 2.7 misses, and each miss depends on a hash of the last line.
A pass finds nothing. But the chains are independent of each other.

**The design.** A *leader* copies the hart, and guesses zeros at the instructions where that keeps missing. This ends the present chain, and the program starts its next. At each such guess the leader
leaves a *walker*, which has its own registers, stack and stores, and guesses nothing. Whenever the real hart waits for a line, every walker runs to its next miss, and all share the batch.
A walker's *leg* ends where the next began. Its lines are kept until the real hart has been there. Walkers only fetch.

The commit "Follow several chains at once with walkers" has the code and its tests, and the next removes it. **It gains too little, and too erratically, to be on by default, and it has not been run in the simulator.**

## What it gained

From a guest on *E. coli* that was suspended in the walk, tight, on ten nodes of one core, with 50 µs added. These are single runs on a busy machine.

| | Without | With |
|---|---|---|
| A test with chains of 3, 40 or 300 lines: waits for each line | 1 | under 1/8 |
| Three threads with a core each, and the rest on one vCPU, MIPS of each | 8, 8, 8 | 8, 13, 17 |
| All 20 threads, on an earlier build, MIPS | 99, 106 | 96, 94, 83 |
| Round trips a second in those | 89,000 | 46,000 |

With 20 threads the ten cores were saturated, and five lines for nine homes save few messages. Chunks also got longer, and so 35 to 50% of the kept instructions were run twice, against about 15%:
each contig is pushed on one shared list. **Three cores a node were not tried.**

## What failed, and wrong guesses

- **Guessing at every miss.** A zero in an allocator's lists ended the leader in its first round. It now guesses only where the real hart keeps missing, and never at a lock.
- **Taking a leg for reached when its first line was used.** That may be a lock's line, which the hart uses everywhere. Five of the first eight lines must be.
- **Ending at a dead end.** Most were a page table or code that was on its way, or that was contested and so never prefetched. Walkers now wait, ask regardless, and take a system call to return zero.
- **Ending a walker that misses the same address as another.** All copies get the same blocks from `malloc`, so that holds only in the chains themselves.
- **Doubling the wait after each failure.** Most failures cost next to nothing. The wait now grows with what was spent.
- **That contigs are short.** A strand has 400 lines on average, but the real hart is mostly in one of thousands. The lines that can be kept, 15,000, then allow only about five walkers.

## What stands in the way

1. In three of the last ten crowds that were logged, the real hart used few of the legs or none, and missed 16,000 to 44,000 times before the crowd was given up. The cause is not known.
2. A leader finds the heap corrupt and ends, after some 30 legs. We suspect the real hart's later stores, which it sees on pages that no walker had written yet. Its view should be frozen from the real hart's undo.
3. The store of lines is too small for long chains. A chunk should also end before it pushes on a contested list.
