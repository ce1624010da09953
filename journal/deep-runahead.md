# Lines in translated code, and deep runahead

> **Later.** Each vCPU now has [a cache of its own](private-lines.md), and [guesses and pacing are learned for each place](runahead-plans.md) in the program.

**The problem.** A node can cache about 1% of the user's table, which is touched at random. A miss of a whole page then brings 4 KiB to use a few
bytes, and a vCPU that waits for one miss at a time does almost nothing else. This entry is the processor's side of the cure: hits on single
64-byte lines, and a copy of the hart that finds a thousand misses at once. How lines travel is the engine's affair.

## The options, as modelled

A study ran the real programs in user mode. **Its counts were measured, but these speeds come from a model,** and are good to a factor of two.
They are fractions of one ideal node that has all the RAM, for idba at the user's size on 25 Gbit/s.

| Modelled | Speed |
|---|---|
| Gathered vCPUs that block on pages, as before | 0.02 |
| The same, blocking on lines | 0.025 |
| **Lines, and runahead 250,000 instructions deep** (built here) | 0.30 |
| The same, with the runahead on other nodes' cores | 0.31 |
| Spread vCPUs that own lines, with runahead and lock elision | 0.35 |
| Spread vCPUs that commit speculative chunks by value | 0.42 |

So lines alone gain nothing. Runahead has most of the gain, and it cannot change an answer, since it only fetches. The study set two signs of success on idba's
counting of k-mers: 750 million instructions a second (MIPS) of runahead, and under 100 blocking misses in a million instructions. The [first runahead](run-ahead.md) reached 340 MIPS at best.

## Hits on lines

The code in line for a load or a store is as it was. When its lookup fails, a stub translates the address and searches the node's `LineCache`, and only then
is the instruction interpreted. The alternatives here were weighed by argument.

- **No TLB entry says that a page is served by lines.** The stub just searches by physical address. So a page changes its grain with no new call to the TLBs.
- **Translations for lines are not in the TLB's table,** whose entries cost 180 bytes for 4 KiB and would be pushed out at every access. They are *leaves* of 16 bytes, and one
  covers a 2 MiB superpage. They hold no frame, so only the guest's fences end them.
- **One cache for the node, not one for each worker.** A line is then in one place, and the host's own coherence gives x86-TSO. A hart takes no lock, so a right is
  withdrawn in two steps: the tag changes, and then every run that had begun must end.
- **One hit in 509 is reported.** A stack that is left in lines never misses, so nothing else would tell the engine that it is hot.

| Nanoseconds for a turn of a loop, all in the host's first cache | Frame | Line |
|---|---|---|
| A load that depends on the last | 4.1 | 22.3 |
| An independent load | 1.2 | 6.8 |

## Runahead

**It runs the same translated code as the real hart,** with other windows. Code of its own could have tracked which values come from guesses, but would have doubled all translation. Its windows
show the guest's frames only for reading, so a store always leaves the code in line and lands in the *store buffer*. That copies single lines, and a whole page once six of its lines have been copied.
The first runahead copied a page for every store, and emptied its TLB each time. This one uses its vCPU's TLB.

| Part | What it does | What the study proposed instead |
|---|---|---|
| Guesses | An absent line reads as all zeros or all ones, and one pass in 32 tries the other. Ones make a Bloom filter's lookup go through every probe. | Tracking guessed values, and predicting the branches on them. Not built. |
| Resumptions | The registers and 512 bytes of stack are saved at a miss. When its line has come, the hart runs on from there to the next miss. How far is learned for each instruction. | The same. |
| Locks | A 32-bit LR or swap that finds -1, 1 or 2 finds zero. | Learning which instructions take locks, which would need counters in the real hart's code. |
| Pacing | A pass begins after six misses in quick succession, and later after each pass that did not pay. | Starting when the last window ends, which the guessed path's different length makes unknown. |

## Measured

A temporary patch of the engine served all of the user's data by lines, from the node's own frames, so **there was no network and no protocol.** It had a cache of 32,768 lines and 2 MiB of whole pages. It
brought a page back whole when it was hot or was read in sequence, and granted every line for writing. Linux ran on 4 vCPUs, one at a time on one core, with the benchmark's reads. These are single runs on a
virtual machine whose other cores were overloaded. Times leave out the patch's own copying.

| | idba, counting | abyss, loading its filter | abyss, afterwards | k-mer counter | minia, its start |
|---|---|---|---|---|---|
| Billion instructions measured | 80 | 30 | 18 | 2.8 | 9 |
| Blocking misses in a million instructions, without runahead | 1,022 | 3,434 | not reached | 12,468 | 3,861 |
| **with it** | **60** | **29** | **1,354** | **79** | **227** |
| Batches of lines in a million instructions | 19 | 5 | 67 | 35 | 66 |
| **Runahead's MIPS, with its resumptions** | **983** | **1,049** | **620** | **359** | **462** |
| in passes alone | 1,769 | 1,082 | 652 | 291 | 574 |
| Instructions executed for each that retired | 2.18 | 2.00 | 2.42 | 3.45 | 2.53 |
| Part of the evicted lines that had been used | 0.97 | 0.97 | 0.97 | 0.97 | 0.91 |
| The real hart's MIPS, on lines | 2,173 | 1,757 | 605 | 507 | 485 |
| The same with all pages whole | 2,325 | 1,626 | 1,356 | 603 | not run |

Both signs are met on idba's counting as a whole. Over stretches of two billion instructions its runahead ran at 677 to 1,411 MIPS, and left 27 to 205 misses. Nothing was tuned on minia.
The counter's digest was right. On the short reads idba's contigs had the same size as with whole pages. With one thread abyss's were the same to the byte, and with four their size differed by two bytes, presumably by the order of the threads.

## What failed, and wrong guesses

- **That any miss which a resumption finds is worth finding.** Most of a resumption's memory is out of date, so one that goes far enough always finds something, and so learned to go far. abyss executed 11.7
  instructions for each that retired, and used 13% of its lines. Now a find counts only if the real hart uses the line, and has passed the place where the resumption began.
- **That 256 bytes of stack were enough.** idba compares a key that lies deeper, and seems to have missed the second line of each node that matched: 71 misses in a million, against 33 with 512 bytes.
- **That resumptions which meet at one absent line should all stop there.** It spared idba nothing, and doubled the counter's instructions. Not kept.
- **That a passing test showed hits to stay in translated code.** The assembler library does not emit `vshufps` as we wrote it, so the stub's search failed in a full cache, and the interpreter made up for it. The
  test's cache was nearly empty. The count of reported hits gave it away, and mending it took abyss's real hart from 600 MIPS to 1,750. The test now fills the sets.

## What is left

- **abyss after its filter is loaded,** which is most of its time. Passes there last 27,000 instructions, and the real hart still waits for about half of its lines. Some of that is a true chain through the graph, and some
  is its heap, for which 2 MiB of pages is too little. The two were not told apart.
- **The cost of each miss.** The counter's passes take about 300 ns for each line, which is why its runahead is slow. idba's resumptions take half of its runahead's time, for a tenth of its instructions.
- **More than 16,384 superpages,** which is 32 GiB, turn every fence for one address into a full one, as they did before. That now drops the leaves too, and each costs a walk to refill.
- **Runahead is a side channel,** as a processor's is. It checks permissions before it reads, but a guessed path can fetch lines that the real one would not.
