# What a trace of the steering showed

**The problem.** A timeline says that the vCPUs were gathered, or that one crawled, but not which rule did it. So one node printed every tally with the course that it led to.
That found [why bwa had become slow](ordinary-programs.md#why-bwa-then-took-168-s), and the two cases below. Both are abyss on 300 kb of *E. coli*, with its full filter, on ten protected nodes of one core with no hub.

## One vCPU that fell behind gathered all for up to 8 s

While abyss loads, a vCPU now and then waits 400 ms for the reader's pages. That guards the promise of five seconds, and gathers the vCPUs. But the stay was the one for a fight: 2 s, and then 4 and 8.

| Loading | MIPS | Each stay, s | The whole phase, s |
|---|---|---|---|
| Before, one run | 300 to 400 spread, and 20 to 120 gathered | 2.2, 2.2, 4.3, 8.1 | 36 |
| After, five runs | 400 to 700 spread | 0.6 and 0.8. Two more lasted about 2 s, since a disk request kept them. | 15 to 18 in four. The fifth was stopped at 18, with two thirds done. |

A gathering that does under half of what the window before it did now ends after 0.5 s, unless a vCPU is still stalled, links are slow, the host is loaded or a repair is under way. A real fight does next to nothing spread, so it stays as before.
The vCPUs fell behind in only three of the five runs, so the last column flatters the change. We did not raise the limits of 400 and 800 ms, which would add to the pause after a loss.

## A lone thread freed its hash set by the line

abyss ends with one thread that follows a list through another node's heap: 5 s at 2 MIPS here, and 25 s on the whole genome. Its lines kept the node renting, and written pages are bought only when their home has seen a streak.

A node now stops renting when no program has several threads at work, and its cache could hold three times the rented pages and 128 MiB. That end then ran at 1,000 MIPS, and the job took 49 s for 57, once each.
idba's tight nodes have less room than that, so [its lone tables](lone-tables.md) stay far.

## What was left alone

idba on 600 kb was gathered twice, at 4 to 50 MIPS with a third of its chunks lost. Gathered, it did 100 to 630. So those are real fights, and our guess that the tail of its walk should stay spread was wrong at that size.
