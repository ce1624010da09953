# A writer for each word

**The problem.** `bwa mem` has threads that share little but an index, which they only read. Yet it ran no faster on ten nodes than on one, and kept spread it was ten times slower. A profile
of six vCPUs on three nodes showed 90,000 misses a second, nearly all of them stores, and over half in one function.

That function appends to four small vectors of the thread's own, every few hundred instructions. Their headers come from three calls of `calloc` for each thread, which the main thread makes one after another. So all threads'
headers lie in one page, 144 bytes apart. In the first batch a second page is shared too: the thread that reads the input keeps its position beside the index's header, which every other thread reads all the time.

## The options

| | Why not, or what it gave |
|---|---|
| Serve such a page by the line | 144 is no multiple of 64, so about half of the threads share a line with a neighbour. A real machine hardly notices that, but here each such store costs 50 µs. The work queue's indices are 16 bytes apart. Not built by itself. |
| Buffer a store to another node's page, and run on | Another vCPU of the same node could see a later store first, which x86-TSO forbids. |
| Let all write their own copy, and merge, as TreadMarks does | That needs a program without races. Linux and its programs have them. |
| Send each access to the page's home | A round trip for every few hundred instructions. |
| **Rights to single words of a line** | Chosen. A word is four bytes, since an array of `int` with one for each thread is the textbook case. |

## How the words are shared out

Nothing records which words a hit has used, since that would slow every hit. The home knows only the words that were *missed*. So a grant has every word that is free, and a recall leaves its holder the words that it has missed and its
rival has not. A line with one user is held whole, as before. A line with two is split after a miss or two for each word in use, and then neither misses again. A line that is shared truly moves as a whole, since both miss the same word.

A split line's tag has neither right, and a bit that sends translated code to two masks beside the tags. So a hit on a whole line costs one more store to the stack, and a hit on a split one about a dozen more instructions.

Two rules keep it safe, and [the exhaustive search](exhaustive-checks.md) finds a lost write without the second.

- A line is not granted to anyone while a recall of it is unanswered. So a release never crosses a grant, and the home knows which words its sender could write.
- A write-back at a cut can cross a grant. So it names its words itself.

## Which pages

A node cannot see what its rivals do with a page, so it tries. A page that a program has fought for in one era of 20 ms is split in the next, and stays so while it is missed at most half as often.

These are single runs of six spread vCPUs on three nodes, on a busy machine, in the phase that aligns the reads of the first batch. One machine ran the whole job at about 14,000 MIPS.

| Policy | MIPS | |
|---|---|---|
| Whole pages | 800 to 1,100 | |
| Split after four recalls, until the page's [rent](renting.md) buys it | 800 to 950 | Sharing out the words takes more misses than the price, so every trial failed. |
| No rent, but whole again if one vCPU misses eight lines in a row, or the kernel misses any | 2,500 to 5,700 | The input's buffer begins in the second page, and the kernel copies into it. |
| The same, with the kernel's own pages split too | 10,000 | But a build of 24 files took 15.5 s, where it took 12.1 with no splitting. |
| **Only pages that programs fight for, judged by their rate of misses** | 8,300 | Chosen. The rest is mostly Linux's lock on the address space, as the threads' heaps grow. |

**What we got wrong.** We first let each node back off by itself after a failure. But one node that asks for the page whole recalls every word from all the others, whose trials then fail too, so that they were never all split at
once. Now trials begin only at times that the guest's clock gives, and the nodes begin together with no message.

Runahead does not request lines of a split page. It does not say which words it has used, and so would take those of others.

## How it is checked

The simulator's ledger now keeps every word's latest value, and the audit logs single words. The first run of the new ledger reported a stale word. The fault was in the record and not in memory: a release
takes home the words that stay writable too, and no handover said so. The translator is compared with the interpreter while it is given only the words that it misses, with the rest spoiled.

## What is left

- Bytes and halfwords that share a word with another thread's still bounce.
- The vCPUs of one node hold words apart, though they could share them for nothing.
- Finding a holder of a line is a search through all that hold lines of its page, which may be slow with hundreds of vCPUs.
