# Copying regions that nobody writes

**The problem.** Three quarters of abyss's instructions only read its filter, a few lines at a time, so its cores go to messages that are nearly empty. The benchmark's nodes have room for all
of that filter, since its guest is mostly untouched. But rent is counted in a window that is sized by the planned cache, so no page of it was ever bought.

**The choice.** A region of 2 MiB pays rent as a whole. After about 3,000 fetched lines with no sign of a write, each of its pages comes whole at its next miss. A write, a recall or an eviction
starts the count again. None is copied unless all regions that are only read would about fit. **So this gains nothing at the user's size,** where the cache has a twentieth of the table.

| abyss's checking: ten nodes of one core, 20 vCPUs, spread, 50 µs added | MIPS in five stretches of 5 s | Million lines a second, at the end |
|---|---|---|
| With room for at most a quarter of the filter, so that nothing is copied | 177, 233, 248, 277, 290 | 1.1 |
| With room for all of it | 169, 208, 1,377, 1,396, 1,333 | 0.00 |

Those are single runs on a shared AMD EPYC. In the last two stretches three vCPUs in four idled behind [the reader](loops-of-calls.md). Chunks' TLBs could grow to a hart's size in that build.
They may now have half of that, which still covers this filter, and was not timed apart.

| Not chosen | Why |
|---|---|
| Copying while frames are free, as a prototype did | A node that has run for a while has none free, since cold copies stay until their frames are needed. That is reasoned: we built it, but tried it only on a guest that had no room at all. |
| A longer window for each page's rent | Pages that were written in an earlier phase have strikes, and would stay far for good. abyss's second filter is such. |
| No test of the whole size | By arithmetic, a vast table would then flush the cache again and again, for a tenth more traffic. |

## From start to end, no gain has been shown

One run of abyss on *E. coli*, tight, on ten nodes of three cores that ran nothing else, with default steering, had done 145 G of its 410 after 271 s. It was stopped there, so its contigs are unchecked.

| From, s | G | MIPS | Seen |
|---|---|---|---|
| 0 | 0 | 70 to 350 | Gathered at first, while the threads build their buffers |
| 40 | 10 | 550 to 700 | Loading, spread, with a short trial of gathering about every 18 s. Seven vCPUs idle. One thread has zeroed the filter, so most of it seems to have one home. |
| 190 | 97 | 300 | Extending, **gathered,** on owned lines |
| 245 | 117 | 900 to 1,150 | The same, on whole pages |

A table that one node may hold was left to steering's trials, and those are far shorter than the ten seconds that copying takes. But a table that is only read, and fits one node, fits every node.
So `FarSteering` now keeps the vCPUs spread on it. **That came after this run, and has not been timed.**

[A later look](heaps-and-turns.md) found the filter copied in the benchmark's shape, and let copies outlast a few writes.
