# Lone threads on chunks

**The problem.** With chunks, about 400 of idba's 851 s passed while one thread, or a few, worked on a far table.

**How it was measured.** Guests on *E. coli* were suspended in each phase, and resumed tight on **ten nodes of one core each,** with 50 µs added, on a machine that was busy with other work.
A temporary log listed each stop of each chunk: its instruction, its cause and its time. Figures are single runs of a few seconds, and differences under a quarter are noise.
**Nothing here was timed on three cores a node, or from start to end.**

## What each phase waited for

| Phase | Found |
|---|---|
| Writing a table out | A scan ran, and a fifth of the items still missed. Each item is first read by `memcpy`, which reads it in several steps, so its visit ended before its link was seen. |
| The same | A cut undid the chunk that waited for a window. The scan had moved on, so the whole window was missed item by item, and the scan then gave up and backed off. A thread that came back from another vCPU lost it too. |
| The same | One `write` of 8 KiB took 1 to 4 ms, nearly all in the kernel's misses. |
| A rehash | Batch after batch of the lone thread named the table's pages, so their homes called them its own, and their regions turned private. It then waited for each page twice, to read and to write. Once it had them, each chunk ended after 1,600 instructions, when its undo had 64 pages. |
| Reading a table back | A third of the time was single lines of chains, in ascending order. Another third was the kernel's pages. |
| The graph's walk | 2.7 dependent misses for each vertex of 2,600 instructions. See [walkers](walkers.md). |

## What was changed, and what each gained

| Change | Without | With |
|---|---|---|
| A chunk whose undo fills within 128 instructions a page marks those pages as a table's, and so does a scan. A table's pages are not called a vCPU's own. | The last rehash of the first round took about 5 s, at 10,000 to 30,000 lines a second. That was with the scan's marks, but not the undo's. | About 2.5 s, at up to 330,000 |
| A visit that a pointer has led to lasts until a pointer leads its instruction to another item. | The write-out fetched 50,000 to 70,000 lines a second, and its thread waited 30% for single lines. | 100,000, and under 3%. These are two builds, and the second also has the next three rows and the lean passes. |
| A window that was interrupted is asked for again. | | No figure of its own. A test loses every second window. |
| After four misses of its own kind of item, a scan looks for the hart's place in the array. | | No figure of its own |
| A window is sized by its lines, up to 8,192 entries. | 500 lines a window in a sparse table | Up to 3,000. No figure of its own |

The lone thread's write-out went from 12 or 13 MIPS to 18. It now waits 33 to 60% of its time for the kernel's pages, and 11 to 22% for batches.

## What failed, and wrong guesses

- **Marking tables only from scans.** By the time of a large rehash its pages were whole, so no line was missed and no scan began. The full undo is the only sign left.
- **Fetching the next lines of misses that ascend,** up to 128 of them. Reading back did 97 and 27 MIPS without that, and 83 and 47 with it. Passes that repair their trails find
  those lines too. The commit "Remove the runs of ascending misses" has the code.
- **Longer windows alone.** The entries beyond a window had not come when its border was sought, so the scan moved on blindly at every miss, and ran away from the hart.

## What is left

- The kernel's pages are now a lone thread's largest wait.
- The real run still stops for each window. Peeks that it does not wait for would save up to a fifth of the write-out. They need a second request under way, and were not built.
- A rehash still waits for whole pages of its new array.
