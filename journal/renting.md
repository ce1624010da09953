# When a node fetches lines

**The problem.** The [first design](lines.md#line-or-page) fetched any evicted page by the line, and stopped compressing while lines were in heavy use. That had three faults.

- On the benchmark's own genome, which fits when it is compressed, most of those lines were soon followed by their pages. abyss took 52.9 s beside 50.0 s without lines.
- Compression never came back, so idba lost its last phases.
- With spread vCPUs the rate of lines hovered at the threshold. Below it the node fetched pages, which slowed the lines further.

**Now a node either rents or does not.** One that does not behaves as if there were no lines.

| | The rule | Why |
|---|---|---|
| Start | Over some thousands of waits for pages that the node has lost, vCPUs ran under 100,000 instructions between two, or under 40,000 if compressed copies spared as many waits, and most were for different pages. | On idba, with compression, we saw one wait in about 600,000 instructions where the data fitted, and one in 3,000 to 30,000 where it did not. A few hot pages are better delegated to. |
| Stop | Few lines are fetched. | |
| Stop | A sample of the pages shows that the lines come from no more pages than the cache can hold. | A table that is used evenly never pays for any one page, even if all of it would fit. |
| Stop | Runahead finds under three lines for each wait, and the pages might fit compressed. | idba's walk through its graph is one chain. It ran at 390 MIPS on lines and at 590 on compressed pages. |
| Stop | The vCPUs are gathered, and fetch under 24 lines for each page that they buy. | Pages that are used so densely would all be bought anyway, and the rent is wasted. |
| Drop written copies | The sample shows the table to be many times the cache. | Each went home whole in every epoch for the sake of one line. In the k-mer counter, write-backs of pages fell to about 9,000 a second. |

If the cache thrashes again soon after a stop, the next stop needs four times the evidence.

## What failed

- **Dropping written copies whenever the node rents.** idba's busy pages are about one and a half times the hub's cache, so those copies were serving much of its table. It fell from about 410 MIPS to 345.
- **Stopping if the pages are within twice the cache.** idba's use of its table is skewed, so a small sample understates it. The node stopped and relapsed seven times in 100 s.
- **Counting only evicted pages.** A resumed k-mer counter stayed spread on pages at 14 MIPS: it lost its pages to recalls, and gathering on pages was no faster.
- **Not compressing a temporary frame again if nothing wrote it.** This is for the data that fits. It needs the frame to be mapped for reading first, and idba's table phase ran at 1,297 and 1,331 MIPS with it, and 1,302 and 1,361 without. Not kept.
- **Promoting fewer compressed copies.** A threshold sixteen times as high gave 65.7 s beside 70.5 for idba, and 49.9 beside 45.2 for abyss. Not kept.

## A setting of the guest

A table from `calloc` that is read before it is written first gets Linux's huge page of zeros. The write then splits that into small pages, each with a fault of its own, and `khugepaged` later copies them all together again. Our image now
sets `use_zero_page` to 0. QEMU runs the same image. We did not time this alone.
