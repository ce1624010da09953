# Lines with the vCPUs on all nodes

**The problem.** Gathered, a table that fits nowhere is used at the speed of one node's cores, which also do all of the runahead and handle every line. We modelled three ways to use the other nodes' cores, on traces of the
real programs. **These figures are modelled,** as fractions of one ideal node, and good to a factor of two.

| | idba, the benchmark | idba, the user's size | k-mer counter | |
|---|---|---|---|---|
| Gathered, with lines and deep runahead | 0.36 | 0.30 to 0.34 | 0.09 | [Built.](deep-runahead.md) |
| The same, with runahead on other nodes | 0.50 | 0.31 to 0.39 | 0.17 | [Built, and kept.](remote-runahead.md) |
| Spread, with owned lines, runahead and lock elision | 0.45 | 0.35 | 0.23 | Built **without the elision,** and kept. This entry. |
| Spread, with speculative chunks that commit by value | 0.57 | 0.42 | 0.42 | Not built. |

## What it took

[Lines that belong to a vCPU](private-lines.md) work the same wherever it runs, so the rest was policy. Spread vCPUs bring the choice to rent with them. A page that a rival has taken costs twice the rent, and a recall
of one of its lines cancels what it has paid. Steering tries spreading on lines as it does on pages, but since such vCPUs always fight over something, it gives up early only below a quarter of the gathered speed.

Neither design is best for all programs, so both stay, and the trial chooses.

## Measured

The k-mer counter on *E. coli*, in the tight shape, on a quiet machine of 32 cores, turn about. Every count was right.

| | Seconds | Over QEMU's 4.1 to 4.9 s |
|---|---|---|
| Never spread while it relies on lines | 176.0, 200.1, 171.8 | 40 |
| Spread when that is faster (`f45fd0d`) | 93.5, 85.4, 107.7 | 22 |

The bar is 2. The counter misses about once in 65 instructions, so its time is that of its lines, each of which costs microseconds here and a tenth of one on a real machine.

- **abyss,** while it loads its filter, reached about 1.1 million lines a second on five nodes. Its main thread clears the filter, so Linux puts all of that on two or three homes, and its threads read their input under one lock.
- **idba** is hopeless spread. It takes one of 4,096 locks for every lookup, and adds to one count for every insertion. Each of those is a recall, which no runahead can hide.

## Why there is no lock elision

To elide a lock is to run its critical section on a copy, and to commit only if nothing that it read has changed. The lock's line must then be readable by all, and the section's stores must be buffered and be made visible at once, across
several homes, and within one epoch. That is a transactional memory, with a commit protocol of its own, and the first thing in spanvm whose speculation could give a wrong answer. The model gives it no more at the user's size than
runahead on other nodes, which only fetches. So we spent the time on that, and on [false sharing](split-lines.md), which the model also names as what makes spread idba slow.
