# Remote runahead

**The problem.** While the vCPUs are gathered, one node's cores are the limit and the other nodes' are nearly idle. [Deep runahead](deep-runahead.md) runs every instruction
twice on that node, and has a slow path for each miss. Since it only fetches, it needs no coherence and could run anywhere. This entry is about moving it to the other nodes.

**The result.** Where the others have nine cores for each of the gathered node's, as in the benchmark, idba builds its table about twice as fast. Where they have only
seven for three, the gain is a tenth to a quarter. In the benchmark's own shape, of thirty cores, single runs gave about 900 MIPS in place of 550 for idba's table,
and 450 in place of 540 for its walk through the graph. The whole job took 367 s, and 426 s without scouts on a busier machine.

## The options

These were weighed by argument, and only the last was built.

| | What the gathered node does | Why not |
|---|---|---|
| Send each pass away, and wait for it | Sends the registers and the thread's own pages, for every 200,000 instructions. | Those pages would cost it about as much as the pass, and the vCPU would wait every time. |
| Let one pass run on for ever, on guesses | Only requests lines. | A guessed path drifts: on zeros every lookup inserts, and soon calls the allocator. |
| Let homes push what is found | Not even requests. | A grant needs a way that its holder has reserved, and only the holder knows when the thread is about to need it. |
| **Run a whole copy of the thread, on true values** | Only requests lines, and only those that the copy really used. | The copy does all that the gathered node did, and so needs more cores than it frees. |

## How it works

A *scout* is such a copy. It has a private snapshot of 768 pages and 6,144 lines, which it fills by *peeks*. A peek takes no right, so nothing is ever recalled from a scout. It hides
its own misses with an ordinary `Runahead`, and every lock reads as free to it. Its *trip* ends where the thread would enter the kernel. On idba a trip lasted up to 300 million instructions.

| Question | Choice | Why |
|---|---|---|
| Who answers a peek? | The home, which sends the scout on if the gathered node may have written the data. For scattered lines the home's stale bytes are taken. | A stale stack is fatal, and a stale bucket costs one miss. Asking the gathered node about every table line gave most rounds a second trip. |
| What is reported? | The lines that were used, about 2,000 at a time, up to six reports ahead. | A report costs no room in a cache until it is requested. |
| When is a report requested? | When the thread misses one of its lines. | Counts of instructions drift, with ticks and locks. The wait is one round trip to the homes, during which other vCPUs run. |
| Whose scout is it? | A thread's, which is known by its address space and thread pointer. | The guest moves threads between vCPUs. |
| When is there a scout? | Only while other vCPUs wait for a core. Scouts are given up one at a time while threads wait for them and cores are free. | A scout is slower than a lone thread, and the other nodes may be short of cores. |

A trip that finds under 2,000 useful lines doubles the time for which the thread runs its own passes, and no thread waits more than 150 ms for a report. A move or a view drops everything.

## Measured

Ten protected nodes ran 20 vCPUs on *E. coli*, on ten cores of a machine that other work had loaded once or twice over. **These are single runs, and noisy.** "Without" is the same binary with
`SPANVM_WITHOUT=remote-runahead`. The two runs of an assembler resumed the same snapshot, for 30 to 55 s, with compression off so that they stayed on lines. Instructions in slices that ended in a spin are left out.

| | Cores: gathered, others | Without | With | |
|---|---|---|---|---|
| idba, building its table, MIPS | 1, 9 | 137 | 268 | 1.96 |
| | 3, 7 | 372 | 405 | 1.09 |
| abyss, loading its filter, billion instructions in 31 s | 1, 9 | 6.8 | 7.8 | both were spread for much of the time |
| | 3, 7 | 12.0 | 13.4 | 1.12 |
| k-mer counter, from start to end, seconds | 3, 7 | 151 | 122 | 1.24 |

The counter's digests were the same. With one core for each node it was spread, and then there are no scouts.
With scouts, idba ran from its snapshot to the end, and its contigs held 99.12% of the genome's 31-mers and no others.

The same design was first measured on earlier code, in which a node's vCPUs shared one cache of lines and stayed gathered. The rows for one core include spinning.

| MIPS | Cores | Without | With | |
|---|---|---|---|---|
| idba | 1, 9 | 163 | 308 | 1.9 |
| | 3, 7 | 277 | 401 | 1.4 |
| abyss | 1, 9 | 197 | 365 | 1.85 |
| | 3, 7 | 430 | 535 | 1.2 |
| k-mer counter | 1, 9 | 24 | 36 | 1.5 |

With seven cores for nine nodes, those cores are the limit. A scout ran about 200 million of the thread's instructions for each second of its own, and waited about 1 ms for each batch of peeks, against 0.25 ms
with a core for each node. So only about half of idba's instructions were scouted there.

The gathered node's one core, in idba's table phase, by the largest entries of a profile:

| Per cent | Without | With |
|---|---|---|
| Translated code | 31, of which over half is runahead | 34 |
| The host's kernel | 20 | 20 |
| Runahead's slow path, with its copying | 14 | 0 |
| Decoding reports, and looking up the pages in them that are here whole | 0 | 7 |

A scout takes up to about 7 MiB. The largest of the other nodes, which had two or three scouts each, was 41 MiB beyond its cap in place of 24. The traffic in pages and lines tripled, to about 205 MB/s, for twice the work.

## What failed, and wrong guesses

- **That a scout could wait for six misses before a pass, as a vCPU then did.** It spent 93% of its time waiting. It now takes a wait to cost 200,000 instructions, and does not wait for a round that finds under six lines.
- **That 384 pages would do.** The counter's table had 512 page tables, which pushed each other out. A new trip now begins by peeking at all code and page tables that the last one used.
- **That every miss which the next report lacks is a sign of a lost thread.** Once each vCPU had its own lines, other vCPUs took about five of each report. Trips then ended about five times as often, and a line that was
  in a far report by chance made the thread skip to it. Now a miss of the present report's lines counts for nothing, and a skip needs two misses.
- **That deeper passes would spare the scout waits.** At a million instructions, its runahead did a fifth more work and the guest was no faster.
- **That the simulator's new program suited every network.** With 4 ms of latency it outlasted the simulator's patience, even with no lines. It is now shorter there.

## A livelock that the new program found

Two seeds never finished. In both, ten gathered vCPUs shared one slow core, and each epoch was shorter than a round of them. A vCPU waited for a page, was granted it, lost the right to write it at the next cut before it had had the core, and
missed it again. It needed no scouts: lines only made every write wait. A pin had kept a page from other nodes, but not from a cut.

We first let such a vCPU take the right back in passing, which mended one seed of the two, since that path also refuses a page that was lately contested. Now a pinned page keeps its right across a cut, and its home keeps undo for the new epoch at once.

## What is left

- **Page faults end a trip.** The counter maps its input as it goes, so its trips last 2.5 million instructions.
- **The later phases,** such as the walks through the graph, were not compared. idba's walk did get scouts, which ran it with a wait for nearly every line.
- **Scouts are placed in turn,** and not where cores are free. All of a node's threads share one lock for their reports, and find their own by a linear search, which will not do for 384.
- **Their memory is not in the forecast.**
