# A vast table behind slow links

**The problem.** On [ten machines](ten-machines.md) with round trips of 1 to 3 ms, abyss loaded its filter at 15 to 25 MIPS. Its vCPUs were gathered, and a gathered node behind a slow link fetched only pages.

One machine shows the same: ten nodes of one core, 32 vCPUs, `-b 4G`, `--node-memory 1000M` and `--add-round-trip 1500`, on *H. pylori*. These are single runs, of half a minute each.

| Loading | MIPS | What the vCPUs did |
|---|---|---|
| Gathered, on pages | 17 to 25 | 60 to 80% waited for pages, 10,000 a second. Most of the rest waited for the one core. |
| Lent for as long as the table is used, in chunks | 17 to 23 | 75 to 87% idled behind the reader, which got through 2,000 chunks a second with 700 to 1,600 votes among all. |
| **Gathered, on owned lines** | 172 to 202 | 600,000 lines a second. The core was the limit. |
| The same, with tries of lending that cost a move each | about 100 | Stays behind slow links have been made four times as long since. |

A lock that is held across system calls costs a round trip for each lap that needs a vote, and at 1.5 ms that starves every other thread. Gathered, the lock and the reader's pages are simply there.

**The choice.** A program whose misses are scattered over twice the node's room gets lines, whatever the link. Its kernel still gets pages. Spread vCPUs behind slow links are gathered once one node's cores
could have done all their work for 3 s. **So on such links one machine still runs abyss.** The commit "Lend the harts for as long as a vast table is used behind slow links" has the design that lost.

We had guessed that exchanges with the disk kept the vCPUs gathered. But the table was simply not seen: only misses over four caches called for chunks, and only lines could show a smaller one.

## The question for more machines

Does abyss get from its start to right contigs on ten machines of eight cores, with a filter of 100 GiB and 64 threads, in a time that would make 40 minutes possible at full size? One machine cannot say: the gathered node
needs eight cores of its own, links with a limit, and homes with room for every page that is touched. If it does, 64 machines can answer how the boot, abyss, a fill and two losses go at 384 vCPUs and 1,440 GiB.
