# idba's last tenth, and eight settings in one run

**The problem.** Tight on *E. coli*, idba must take under 483 s. One run had been stopped at 680 s on a busy host, with its second pass at 605 MIPS.

**The result.** That was the host: on a quiet one the second pass does 1,470. **The bar was still missed,** and no setting of the chunks' path gains more than a few percent.

Both runs were on ten protected nodes of three AMD EPYC cores that ran nothing else, and gave 99.13% of the genome's 31-mers and no others. They were not taken in turn, and the counter took 20.1 s beside the first and 14.8 beside the second, so the second host may have been faster.

| Seconds, once each | All | Up to the end of counting | Reading back, the second pass, refreshing | The walk | Its tail, bubbles and the index | Aligning | The rest | Beyond the cap, MiB |
|---|---|---|---|---|---|---|---|---|
| e86e697a, under `perf` at 23 Hz | 529 | 203 | 87 | 45 | 86 | 87 | 21 | 165 |
| With the deletions, the work on homes and steering, and the trials below | 498 | 206 | 70 | 42 | 93 | 68 | 18 | 162 |

## The trials

A temporary build changed one setting every 0.4 s, by the clock that all nodes share, and each node logged its instructions for each such slot. A figure is a slot's speed over the mean of its six neighbours, where those were steady.
The standard errors are 0.5 to 2%, and 3.5% for the odds of links in counting and aligning. Lessons carry over from slot to slot, so a setting that acts slowly shows too little.

| Setting | Counting | Second pass | Walk | Aligning |
|---|---|---|---|---|
| None changed | 1.00 | 1.04 | 0.99 | 1.00 |
| The delay line takes locks in every poll, as it used to | 0.99 | 1.01 | 0.99 | 0.99 |
| Chunks last up to 24 ms, and not 8 | 1.04 | 1.01 | 0.96 | 1.00 |
| A link is followed at odds of 1/8, and not 1/64 | 0.94 | 1.01 | 1.02 | 0.98 |
| Chunks are shorter after stale votes | 0.95 | 0.99 | 1.01 | 1.01 |
| Trails have at least 2,048 lines, and not 512 | 1.01 | 0.99 | 1.02 | 1.00 |
| No worker leaves the lanes to a spare one | 1.03 | 1.00 | 1.01 | 0.99 |
| A stream buys one page ahead, and not six | 1.02 | 1.03 | 1.02 | 1.01 |

Only the delay line was changed. Its idle polls took several locks each, and were a tenth of the busy cores' samples in the walk. That is a cost of `--add-round-trip`, and of no real link. Frames are held for as long as before.
**Its gain of about 1% is within the noise,** and a chase of pointers on three nodes, which ran on owned lines, showed none: 81 and 66 µs a step before, and 76 and 76 after.

## What failed, and wrong guesses

- **That a third of the cores go to TCP.** They go to polling. Translated code is a tenth of the busy cores' samples, and the clock, `epoll` and the way into the kernel are over a quarter.
- **That the host paces the lanes.** Their sockets had rates of hundreds of gigabits a second, and no unsent bytes.
- **Buying a page at its second blocking miss,** in a window that counts only those. On ten nodes of one core, aligning's single trips fell from 10,500 a second to 5,900, at 510 to 630 MIPS against 510 to 650.
  The waits moved to batches and whole pages. The commit "Buy no page for its blocking misses" has the code.

## What stands in the way

1. **The tails.** A round of counting does 2,000 MIPS for 12 s, and then spends as long on stragglers, refreshing and one thread's writing. The second pass ends with 12 s of stragglers. Five rounds in eight also gathered for a short fight, and those pauses took 6 to 7 s.
2. **The walk's tail, the bubbles and the index** take 90 s, most of it gathered, while one thread copies contigs and the others spin. In the index five or six vCPUs wait for the kernel's pages while one thread works.
3. **Aligning has hot homes.** One thread builds its index, and one home then had 29 to 45% of each batch. A trail of 1,900 lines is followed by seven rounds of links.
