# Near or far, and where the vCPUs run

All of this applies only with `SPANVM_LINES=chunks`. Timings are single runs on an AMD EPYC of 32 cores that ran nothing else: ten protected nodes of three cores, 20 vCPUs,
*E. coli*, no hub, and 50 µs added to each round trip.

## The problems

1. A node judged each page by its own misses. So it bought pages of tables that others write, and kept buying the main thread's stack, on which every other thread votes
   because it has the table's header. A prototype needed four separate patches for such cases.
2. A node turned to lines only after its cache had filled and thrashed, and never counted first touches. The counter spent 10 to 18 s before its first chunk. On a server it would take hours.
3. Steering chose between chunks and gathering by timed trials, and each move emptied every cache.

## What was chosen

| Rule | Where | What it replaces |
|---|---|---|
| A home sees every peek and vote. It tells a node which pages only one of its vCPUs has named in several requests in a row, and those come whole. Each mistake makes the page four times as dear. | `policy/users.rs` | Dwelling |
| Only reading pays rent at the node. A page that rivals have taken back three times is not bought for a prefetch. | `policy/grain.rs` | |
| 256 misses that are dense, and cover four times the cache or are a fight for four pages or more, start renting. | `policy/scatter.rs` | Two rules that looked at written pages and at decompression; splitting, while chunks are allowed |
| The vCPUs are spread while any node is busy with lines, also while only one works. They gather only if they commit under 50,000 instructions for each chunk that they lose. | `policy/far_steering.rs` | Five rules of steering by trial |
| Linux does not compact ahead of need, boost its watermarks, or keep 22 MiB free for each node of a small guest. It sums its counters every two minutes. | The guest's `init` | |

The home's word is a message of its own, and only advice. We also thought of a bit for each line in every answer, and of letting a home refuse a request for a page. The first
costs every peek for a rare event. The second would make a heuristic part of coherence.

Streaks are counted in the *vCPU's* requests, and not in the home's time. A window of the home's own would be 64 times as long for a lone thread on 64 nodes as for a busy guest,
and that thread would then be given its whole table page by page.

## What each gained

| Change | Without | With |
|---|---|---|
| Going far early: the counter's first 0.1 M lines a second, in a guest of 2 GiB | not timed in that guest; 10 to 18 s in the prototype | in the first second |
| Counting a fight for a few pages: idba resumed in its counting, on 12 cores | No chunk in 7 s, and 48 MIPS. Its header and four pages of locks took 70% of all waits, so no round looked scattered. | Its second pass ran chunks within 3 s |
| Quiet housekeeping: the counter from 20 s on | 67 to 97 MIPS, with 11 of 20 vCPUs waiting for the kernel's pages | 170 to 207 MIPS, with 5 |

The home's rule and the steering were not timed apart, so **they have no gain of their own to show.** The four settings of Linux were timed only together.

With those settings unchanged, 51 of the counter's 512 huge pages fell back to small ones, and `kswapd` took 94 MiB of the input that it was reading. Without proactive compaction and boosting, 27 did.
A guest of 2 GiB with no setting changed took 20 s to reach the same speed, so room alone is no cure.

## Wrong guesses

- **That the printing process makes the stragglers.** A cut takes away the right to write a page that its epoch has left alone, so we expected each line of output to cost hundreds of misses.
  On three nodes with busy vCPUs there were 1,990 misses a second with ten lines a second, 1,910 with none, and 1,880 when no such right was ever taken. They are the ticks': six or seven each.
- **That stragglers wait for the kernel.** The counts for each vCPU say otherwise. The slowest does 11 to 25% of the median, and waits for *single lines* 60 to 70% of its time. It is another vCPU
  every few seconds. So its runahead has learned something wrong, and is slow to unlearn it.
- **That lending would cure them.** With `SPANVM_LENDING=always` no vCPU waited for the kernel's pages, and the stragglers were the same.
- **That the ban on far pages behind a slow link could go.** Only a gathered node knows that its link is slow, so it never held spread vCPUs back. Without it
  `gathered-chunk-upsets` paused for 6 to 12 s after a loss on slow links. It is back.
- **That ten nodes on 12 cores show what 30 do.** There the slowest vCPU did wait for the kernel, which misled us.

## What is left

- Gathered, idba's first round of counting does 2,400 MIPS on three cores, and spread it does at most 1,500 on thirty. While the table nearly fits one node, spreading loses. The user's never fits.
- A vast table is judged against the cache that the view plans, and not against free frames. So a small genome in a roomy guest may be spread although one node would hold it. That is untimed.
- A quarter of the counter's time, and a tenth of idba's, is still the kernel's pages. One page of small global variables, which has both the time of the last tick and what every interrupt reads, is the largest part.
