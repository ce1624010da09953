# Gather the vCPUs, or spread them?

**Problem.** The baseline ran the assemblers 10 to over 50 times slower than QEMU (`baseline.md`). They take 1,000 to 6,000 coherence misses in a million
instructions, and the whole genome is 60 to 160 thousand million instructions.

**The arithmetic that decided it.** One write to a loopback socket costs 4.5 µs here, so no blocking miss is cheaper than about 15 µs. idba does about seven
shared accesses for each of 35 million k-mers, in each of several passes: a lock, a bucket, a node, the unlock, a count and two edges. At one round trip each, on 20
vCPUs, that is four minutes a pass, with perfect delegation and no queue at the four pages of locks. The bar is under three minutes for everything. But one node's three
cores need only about 45 s for all of idba's instructions. So the way to have fewer misses is to have no second node to miss to.

| Design | Where | Result |
|---|---|---|
| Split pages | `split-pages.md` | Within a quarter of the baseline, or worse. Removed. |
| Delegation of any shared access | `delegation.md` | Slower on real programs. Kept only for words that vCPUs wait on. |
| Delegation of accesses to cold pages, from a gathered node | `af8f987` | The k-mer counter did 77,000 to 96,000 misses a second, against 57,000 to 64,000, at no more instructions a second. The socket write is most of either. Removed. |
| Run-ahead and prefetch | `run-ahead.md` | Halves the phases that have one thread. Kept. |
| **Moving the vCPUs** | here | The only one that changes the order of magnitude. |

Moving them one at a time, toward the pages that they miss, was not built. Every thread of these programs shares with every other, so all of them would end on one node,
by a longer road. Moving all of them at a cut existed already, for slow links (`gathering.md`).

## Choosing at run time

Gathered vCPUs have three cores of thirty, which is wrong for a program whose threads keep to themselves. No count of misses tells which is faster, so the other placement is
**tried**, and instructions a second decide. Each node's marker carries a tally of its epoch, every node adds up the same tallies, and so all decide alike with no message of their own.

- **Spinning must not count as progress.** libgomp spins without `pause`. So after 8,000, 40,000 and 200,000 instructions of a slice, the hart is stepped twice round
  whatever loop it is in. One that stores nothing and loads from the same addresses is a spin. It then gets slices of 200 instructions, and a low rank.
- **A trial of spreading is dear,** since it takes the gathered node's written pages away: about a second. The first rule tried every 8 s at most. Now the stay grows up to
  fourfold after a clear result, to 30 s, and ends early after three seconds in which one node had cores enough.
- **A stall once flattered a trial.** One window at 4 million instructions a second, during boot, lost to a spread one at 27. The speed to beat is now the best of the last few seconds.
- **An unprotected guest** has epochs too now, when a move may be due, so that the cost of protection is measured against a guest that is steered alike.

**Spread Linux was drowning in its own ticks.** Twenty independent `gzip`s stayed gathered, at 1,300 million instructions a second, because every trial of spreading lost.
`spanvm profile` of a spread guest showed 90% of busy time in the kernel, waiting 1 to 2 ms each for `timekeeper_lock`, `tk_core` and `jiffies_lock`. A vCPU that has waited in the kernel for a
contested page now has its next tick held back, by 16 instructions for each nanosecond, up to 100 million. The same job then stayed spread, at 3,000 to 10,000. Both are single runs on a
loaded machine. Half of its time was still spent waiting, so this is not cured.

## What gathering then needed

Each of these was the bottleneck in its turn.

1. One node's memory is a fifth of the job's: `hub.md`, `eviction.md`.
2. Twenty vCPUs had twenty TLBs: `shared-tlbs.md`.
3. Every epoch ended for lack of undo, twenty times a second: `protection-cost.md`, and the end of `epochs.md`.
4. vCPUs wandered between cores, and all twenty wanted their data at once: `favourites.md`.
5. A socket write for every miss: `message-cost.md`.

**What it does not solve.** The full-size job has 384 vCPUs and a cache of about 1% of memory. A node of 48 cores can hold none of its tables, so gathering would save it the
misses on locks and not those on data. Nothing here makes that job fast: see `docs/performance.md`.

**Wrong guesses.** That abyss's 870 MB were zeros, which a node need not keep: they are at the start, and its heaps then fill them. Blank frames are given back all the same. That the machine's
slowness was ours: with a host that stole a third of the time, a sleeping core took a millisecond to wake, and the same code ran three times slower than on a quiet one.
