# Split pages: built, measured, and not kept

**Problem.** The assemblers take hundreds to thousands of misses in a million instructions. A replay of their accesses had said that keeping contended pages by
64-byte line would remove 30% to 63% of them.

**Verdict: it loses.** No job had more than a tenth fewer misses, most had more, and gathering the vCPUs is 1.3 to 76 times faster than either. The code is in the
history, not in the tree: `aaa5277` is the design, `fcd8caf` its second policy, and `053daee` the model of caches below. All start from `cf99404`.

## What was built

- Lines and pages follow one protocol. The home plays one more holder, which has the page for writing while it is split, and takes every line for writing to merge it.
  So both changes are ordinary requests and recalls. A request of the wrong grain is refused, and the node asks again in the other.
- A copy of a line lies at its own offset in a frame that it shares with lines of other pages. It counts as 128 bytes of the cache.
- The TLB's windows never show a split page. Each access leaves translated code, and looks its line up in a small table of the vCPU's. A fetch or a device merges the page.
- Lines of one page can reach the home out of the order of their epochs, so a late one is also written into the later epoch's undo.
- The home splits a page that nodes have fetched again six times. It merges one when too many requests are *needless*, in that the whole page would have saved them, or
  when vCPUs report that checked accesses cost more than the misses that are left. A hasty verdict makes the next slower. The *eager* policy merges at two thirds needless,
  and the *strict* one at a quarter.

The simulator, with its ledger changed to judge every line by itself, passed 3,000 seeds with 5.3 million handovers of lines, and 200 more with the strict policy. The toy
guest's litmus tests (24,000 runs, 250,000 misses of lines) and counters passed on three protected nodes. Every run below gave the baseline's k-mer counts, or its set of
31-mers. `spanvm-verify` was not run, since its audit knows only of pages.

## Measured

Reads of the first 40 kb, on a virtual machine with 8 AMD EPYC cores. **Single runs,** on a noisy host: the baseline's idba was faster protected than not. Each cell is seconds,
then millions of misses, then misses per million instructions. The counts include the boot, and idba's instructions include its spinning.

| 4 nodes of 2 cores, 8 vCPUs | k-mer counter | minia | abyss | idba |
|---|---|---|---|---|
| **Unprotected:** pages (`cf99404`) | 8.2, 0.75, 3,487 | 24.1, 1.24, 344 | 9.6, 0.33, 79 | 121.5, 7.27, 713 |
| split, eager | 8.6, 0.87, 4,033 | 36.8, 1.68, 444 | 38.2, 1.54, 364 | 96.3, 6.75, 825 |
| split, strict | 8.2, 0.81, 3,772 | 21.2, 1.12, 316 | 24.9, 0.99, 247 | 107.1, 6.79, 714 |
| gathering and delegation (`8d950e4`) | 0.2, 0.03, 169 | 3.7, 0.08, 24 | 7.4, 0.20, 49 | 1.6, 0.05, 12 |
| **Protected:** pages | 8.4, 0.87, 4,050 | 31.2, 1.45, 399 | 107.4, 4.19, 965 | 67.0, 6.72, 657 |
| split, eager | 9.8, 1.02, 4,674 | 36.4, 1.78, 470 | 113.4, 5.11, 1,167 | 73.7, 6.59, 762 |
| gathering, and undo by the byte (`33d8e8c`) | 1.9, 0.08, 408 | 7.7, 0.11, 31 | 10.8, 0.23, 55 | 2.1, 0.04, 10 |

| 10 nodes on the same 8 cores, 20 vCPUs, unprotected, never gathered | k-mer counter | abyss |
|---|---|---|
| pages | 9.9, 1.11, 4,101 | 55.9, 2.45, 511 |
| split, strict | 9.7, 1.21, 4,335 | 78.1, 3.25, 667 |

minia and idba were not measured on ten nodes.

**Why,** as far as the counts say. With the eager policy 91% of idba's misses and 88% of the counter's were for lines, so the hot pages were split, and the misses stayed: their
sharing is true. The counter makes 840,000 random updates to one table, and misses about once for each at either grain. Meanwhile idba made 860 million checked accesses. abyss
split and merged pages about 16,000 times each, and paid some 75 misses of lines every time to find out. With protection, a cut takes away the right to write each line singly.

**Wrong guesses.** We expected idba's misses to halve, as in the replay. That had no stalls and no hold time, and the real protocol keeps a granted page for up to 1,000 instructions,
which may already collect what lines would save; we did not test that. We also expected lines to help the random accesses to a Bloom filter.

**What limits this verdict.** The input is small, so its tables are small and their sharing is at its truest. Two policies were tried, and a better one may exist. But it would have to
beat gathering by a factor, not the page protocol by a tenth.

## Would a gathered node do better with a cache of lines?

No. Every access of 20 vCPUs on one interpreting node, on the short input, went to clock caches of pages and of lines. First touches are not counted, and a line is charged only its 64
bytes, which favours lines. Millions of misses, **pages / lines**; bold is the size nearest a quarter of the job:

| Cache, MiB | 8 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|
| idba, 167 MiB | 26.9 / 41.7 | 7.3 / 18.1 | **0.11 / 6.0** | 0.045 / 2.7 | 0.014 / 0.79 | 0.001 / 0.015 |
| abyss, 682 MiB | 119 / 165 | 97 / 136 | 61 / 96 | 11.4 / 48 | **0.42 / 25** | 0.32 / 20 |
| minia, 527 MiB | 30 / 111 | 9.7 / 94 | 2.8 / 86 | 2.0 / 73 | **1.6 / 68** | 0.21 / 7.9 |
| k-mer counter, 75 MiB | 7.8 / 7.6 | **6.6 / 5.2** | 4.5 / 2.5 | 0.35 / 0.95 | 0.001 / 0.022 | 0 / 0 |

At a quarter of the job, lines miss 40 to 60 times as often as pages on the assemblers. They win, by less than two to one, only on the counter, in a cache that is too small for its table.
What matters is the cliff: abyss misses 27 times as often in 64 MiB as in 128.
