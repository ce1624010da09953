# Fetching lines instead of pages

> **Later.** Lines are now on by default. They are held by [vCPUs and not by nodes](private-lines.md), with no grace periods, and [the choice of grain](renting.md) has changed. This entry is about the first design.

**The problem.** On the benchmark's genome the busy data can be compressed until it fits in one node. On *E. coli*, which is 2.8 times as long, it cannot: idba had not
finished in 540 s, where QEMU takes 130. The user's table will never fit. Each miss then moves a page of 4 KiB, and another back, to use a few bytes.

[Deep runahead](deep-runahead.md) has the modelled options and the processor's side. This entry is about how lines travel, and about what the two did together.
**So far they are correct, and not fast enough.** They stay behind `SPANVM_LINES=adaptive`.

## The protocol

| Question | Choice | Why |
|---|---|---|
| Where is the state of a line? | The page's directory entry has one holder, `BY_LINES`, which is a second directory at the same home. | The page directory is unchanged. To it, all lines of a page are one more node, so a page is never held whole while a line is out. |
| How is a line taken from a running vCPU? | Its tag changes, and it leaves after a grace period. | A hit takes no lock and leaves no trace, so nobody knows who uses a line. One period serves a whole batch. |
| Is a granted line pinned, as a page is? | No. A vCPU that misses again and again at one instruction asks for the page. | With a thousand lines in flight for each vCPU, pins would wait on each other. |
| What does a cut do? | It writes dirty lines back, and keeps them writable. | The home makes undo when a line arrives, so a write needs no round trip. |
| Which line is evicted? | The oldest. | Nearly all are used once, and a page whose lines are hot is fetched whole. |

[Split pages](split-pages.md) failed because every hit left translated code. Here none does.

## Line or page

This is the problem of renting or buying. A page that the cache has given up is rented, by the line, until the rent that it has paid within a window reaches the price of twelve lines.
A table that is used evenly never pays that much for one page. Stacks, hot words and sequential data soon do. What we got wrong first:

- **That a full cache shows itself by evictions.** Compression hid them. The node decompressed 234,000 pages a second, evicted almost nothing, and so never came to lines. Compression
  and load control now stop while lines are in heavy use.
- **That every sampled hit should pay rent.** A line that is fetched is then used a few times, which bought nearly every page. Three lines in four were recalled for their own page. Now one report in eight pays.
- **That a blocking miss is worth one line.** A page that was read in order blocked twelve times before it was bought. It now blocks twice, or six times while lines are in heavy use.
- **That the cache could be half full.** Sets of eight ways overflowed, and each overflow waits for a grace period. At a quarter full, abyss went from 740,000 lines a second to 1,040,000.

Two kinds of miss always take the page, since `spanvm-verify` found stalls of 5 to 6 s without these rules: one on a slow link, where a line takes as long as its page, and one of a vCPU that has fallen a fifth of
a second behind, since only pages are pinned and served in turn.

## Measured

These are **single runs, most of them cut short, and none on a quiet machine of the benchmark's shape.** They show where the time goes, and are not benchmark results. Ten protected nodes ran 20 gathered vCPUs on three cores.
Machine A has 32 cores, which other work had loaded two or three times over. Machine B has 8 cores, quiet but with very slow memory, and its nine other nodes shared five of them.

| *E. coli* | Machine | Lines a second | MIPS | One node with all the RAM, on B |
|---|---|---|---|---|
| idba, building its table | A | 600,000 to 800,000 | 430 to 480 | about 1,900 over the whole job |
| | B | 250,000 to 400,000 | 110 to 210 | |
| the same with pages and compression | B | | 90 to 110 | |
| abyss, loading its filter | A | 1,050,000 to 1,100,000 | 280 to 325 | about 2,900 over the whole job |
| k-mer counter, on earlier code | A, B | 310,000 to 330,000 | about 30 | 17 times as fast |

idba blocks 30 to 45 times in a million instructions, and the rate of lines is in the study's range, so those two of its signs are met. **The third, idba in about 390 s, is not.** On B it had done 320 billion
instructions after 692 s, where one ideal node takes 206 s for the whole job.

**From start to end, lines have gained nothing yet.** Two clusters ran idba on *E. coli* side by side on A, unpinned, in guests of 768 MiB, while the load fell from about 45 to 10. Both gave right contigs.

| Seconds, to the nearest 30 but for the sum | Counting | Building the table | The rest | In all | MiB beyond the cap |
|---|---|---|---|---|---|
| Pages, compressed | 90 | 510 | 150 | 740 | 152 |
| Lines and deep runahead | 90 | 360 | 270 | 734 | 254 |

That is about 5.6 times the 130 s that QEMU took on another day, and the bar is 3. Lines win the phase that they were made for. They lose the last phases, whose data would fit if it were compressed:
once lines are in heavy use compression is off, and nothing tries it again. An earlier run took 829 s, because a mistake in steering cut its epochs to a tenth of a second.

The gathered node's three cores are the limit. A profile of them in idba's table phase gave 27% to translated code, real and speculative, 9% to the host's kernel and 7% to copying. Another 21% went to runahead's
slow path: translating addresses, and searching the line cache. abyss is also limited by two or three homes, since its filter lies in few slabs.

**Runahead does not always pay.** With compression off and a guest of 320 MiB, idba on the benchmark's own genome does not fit either. On B, with loopback's round trips:

| | Seconds | Table phase, MIPS | Lines in a million instructions | Blocking misses in a million |
|---|---|---|---|---|
| Lines, blocking | 203 | 300 to 370 | 600 | 600 |
| Lines and deep runahead | 224 | about 245 | 1,750 | 45 |

Twenty vCPUs on three cores already overlap a round trip this short. And runahead fetched three times as many lines. We suppose that its finds pay too little rent, so that pages which are worth buying stay rented.
Neither is likely to hold with a cache of 1% and round trips of 70 µs, but that has not been measured.

## Spreading, without lock elision

With spread vCPUs and every recalled page rented, abyss ran at 7 to 10 MIPS, against 220 gathered. Its hot locks are truly shared, so their pages were bought, and then bounced. The k-mer counter lost twenty seconds
to one trial of spreading. So the nodes make no such trial while lines are in heavy use. This was a setting of a few lines and not the study's design, which needs lock elision.

## What is left

- **The other nodes' cores.** None of the study's three designs for that is built.
- **Memory.** The line cache, the line directory and the table of rents are outside the pool and the forecast. The gathered node was 130 to 290 MiB beyond its cap, and the bar is 160.
- **Undo of lines is not reserved.** A home stops granting lines when its room is used up, but must take back all that are out.
- **Lines escape the pacing of epochs.** A cut may write back the whole cache, and it scans every tag while the guest is stopped. At the largest cache that could take seconds.
- **A way back to compression,** when a later phase fits.
- **Runahead's cost for each miss,** and its rent.
