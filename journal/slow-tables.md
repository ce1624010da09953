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

## The answer: no

Ten VMs of eight cores, with round trips of about 3 ms, 64 vCPUs and 64 threads. The filter had 100 GiB in the first run, and then 40 GiB on nodes of 10 GiB, which zeroes sooner. Each row is one run.

| Build | Loading, MIPS | What was wrong |
|---|---|---|
| As above | 21 to 37 | A large node needs 6 s of misses to see twice its room, and forgot that at once. It now stands while the table is in use. |
| With that | 25 to 120 | A vCPU that had fallen behind got only pages, at 5.7 ms each, and so stayed behind. Tries of spreading cost a cold cache every 10 s. |
| **With lines for those too, and no try while the gathered node only waits** | 55 to 124 | |

| The last build's phase | Seconds | MIPS | The vCPUs' time | The limit, and how it is counted |
|---|---|---|---|---|
| Boot | 49 | | | |
| Zeroing 40 GiB | about 35 | 215 | One thread. The other runs took 0.9 and 1.4 s a GiB on these machines. | 12 s |
| Loading | about 490 | 54 to 95 | Owned lines 43 to 65%, idle 21% for want of reads, pages 5 to 19% | About 100 s: 120 million lines through one link |
| Extending | Stopped after 590, with a fifth done | 24 to 41 | Owned lines 66%: 3,000 waits a second, of 14 ms and 15 lines each | |

All of that is one machine's, so there is no tail. **The job would take about an hour, and was stopped,** so its contigs are unchecked. At full size the filter's zeroing alone would add 18 to 28 minutes. So abyss was not run on 64 machines.

- **A wait for a batch takes 14 to 25 ms,** where a round trip takes 3. It ends with the slowest of nine homes, whose tunnels and first touches share their cores. We did not split that further.
- **Extending is a chain.** A pass finds 15 lines, so only more threads or shorter trips can help.
- With `-v`, abyss counts its filter's bytes on one thread after loading. That streamed at 300 to 780 MIPS, and had not ended after five minutes.
- Output was once silent for 5.2 s with no fault, while the vCPUs changed between lent, spread and gathered as loading began.
