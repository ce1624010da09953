# Loops of system calls, and chunks that fail by chance

**The problem.** abyss reads a megabyte of records at a time under one lock, and most of its vCPUs idled behind that. Its reader calls `tellg` for each record, which is an `lseek`,
and `read` for every 8 KiB. A *lap* from one call to the next is about 5,000 instructions, and is a chunk if it touches any far line.

All figures are single runs on a shared AMD EPYC, with 50 µs added to each round trip, and with counts that were built in for the purpose. Differences under a third are noise.

## What a lap's time was

Three nodes of three cores, six vCPUs, spread. A lap under kept holds takes 16 to 32 µs, but the mean was 95 to 400. The rest is waits.

| Far page | Why it cannot just be near | What it cost |
|---|---|---|
| The main thread's stack, which has the reader | The filter's header is there too, and every chunk of every thread reads it. | Nothing while the holds last |
| Data of libc, libstdc++ and the program | Each has a word that somebody writes. | The same |
| The file's buffer | Its first page also has the main thread's small blocks. The others were far only because they had changed hands. | After each `read`, laps ran on the last fill's lines. Each then cost a stale vote, a peek and another vote. |

A prototype took every page whole in such a loop, and made loading slower. The first row is why: each vote of another thread recalled the stack, and the loop took it back before that vote could be repeated.

## The choice

`policy/calls.rs` advises, and `dispatch/chunk_loop.rs` follows it. No protocol changes: a chunk may always count more words as read than it has read.

| A second, in the reader | Laps | Stale laps | Peeks | Votes | Laps that need no vote |
|---|---|---|---|---|---|
| Before | 11,200 | 2,800 | 750 | 6,900 | 38% |
| A page is taken after two laps, and is eight times as dear after each bounce | 7,600 | 400 | 370 | 1,600 | 79% |
| And the pages that the calls write are taken, and their old lines dropped | 6,400 | 80 | 680 | 1,700 | 73% |
| And the rest of a far buffer is peeked at and held at once. **This row is of ten nodes and 20 vCPUs.** | 5,100 | under 40 | 170 | 380 | 93% |

The reader was not busy for all of each stretch, so the first column is no measure of speed. **Its speed gained far less than its votes suggest:** while all others waited for it, it read 8,000 to
12,000 records a second, where earlier builds did 3,000 to 11,000. In a whole run on ten nodes, 7 of 20 vCPUs still idle in loading, where 15 had. That run had other changes too.

## Chunks that fail by chance

Loading undid more than it kept. A stale chunk had five stale lines on average, all over the filter, so no word was hot: long chunks are simply hit. They shrank only after three failures in a row, and one
commit made them eight times as long again. Their length now has a ceiling, which a stale chunk lowers by half of its length and a commit raises by a quarter, down to 150,000 instructions.

| Loading, ten nodes of one core, two stretches of 3 s | MIPS | Lines voted on, for each that is fetched |
|---|---|---|
| Without the ceiling | 437, 452 | 2.2, 2.3 |
| With it | 546, 613 | 1.3, 1.3 |

## Not kept, or not built

- **A decision that lingers, for homes that a chunk has only read.** It would save at most one message in ten. The one pair of runs was swamped by their starts, so it has no figure, and it is not in the code.
- **A vote that waits at the home.** It would let the stack's page bounce without repeated votes. But 4,000 votes a second, each keeping the page for a round trip or two, would leave the reader none of its time.
- **Committing in one step at a lone home** saves a message and no wait.

## What stands in the way

With every other vCPU idle behind it, a quarter of the reader's time was laps under holds. Three quarters were one lap in ten, which took from 0.1 to 16 ms: the kernel's misses for ticks and for the page cache, and
the vote after each, since holds end before any wait. On whole pages a lap takes 4 to 8 µs. Two things might close that gap.

1. A hart that runs directly on the words that it holds, with no chunk. That saves the copies of near pages and the change of TLBs in each lap.
2. Holds that outlast a wait for a kernel's page. That needs a way out of cycles.
