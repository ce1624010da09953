# Blank and repeated memory goes by the extent

**The problem.** At full size abyss would have zeroed its filter for 35 hours. [Leases](first-touch.md) covered only `cbo.zero`. `memset` uses plain stores, so each page was granted, given a frame,
written back and evicted, and the stream's prefetches closed the next extent before the kernel could clear it under a lease.

## Options

| Option | |
|---|---|
| A store of zero passes on a shared page of zeros | Not built. Each of a page's 512 stores would leave the fast path, which I put at 1.5 µs a page, and it does nothing for patterns. |
| The translator turns a loop that stores zeros into a skip | It recognises loops. |
| Write scratch frames under a shared lease, and check afterwards | A store that was not zero would need a rollback. |
| A sole lease whose holder keeps what it wrote until a cut or a recall | A recall may come under one shard's lock, and the pages are in all shards. Cuts would have a third kind of write-back. |
| **A sole lease whose *drafts* go home at the end of each slice** | Kept. Between slices a lease is clean, so recalls, cuts and views are as they were. It costs a message for 64 pages. |

A slice ends when it is refused its 65th draft, and not by a kick, so that it ends between two pages. The last page is kept anyway, since a timer may end a slice anywhere.

Drafts are not used for ordinary data, but in a [fill](fills.md). That would go home with no undo reserved, and would be fetched back at its next use. So three pages that repeat no line end them for an extent.

## Each change's gain

Seconds a GiB, from single runs in which one thread fills 1 or 2 GiB of new memory. Ten protected nodes of 800 MiB hold a guest of 6 GiB and 20 gathered vCPUs. **They share four or five cores,** and the nine that poll take
most of those, so the times are high. The host is an AMD EPYC VM.

| | Zeros | A pattern |
|---|---|---|
| Before, with huge pages | 3.5 | 12.8 |
| Drafts, runs and leases ahead | 0.60 to 0.64 | 4.4 to 4.7 |
| Homes and parities share a frame for each pattern; `memcmp` finds repeats | 0.49 | 1.6 to 2.3 |
| A full epoch has a filler wait for its lease | 0.50 | 0.9 to 1.2 |
| The same with round trips of 1 ms | 0.66 | 1.05 to 1.3 |
| Without `defrag=always`, at the third step: 72% of the huge faults fell back to small pages | 1.14 | 2.0 |

After zeroing 4 GiB the nodes held 0.8 GiB, as after a boot. With 4 GiB of patterns they held 6.0 GiB before the third step, and 1.0 after the fourth. Reading 2 GiB of zeros took 0.4 s a GiB, and no page was fetched for it.

## The bar

`spanvm-bench size --figure zero`, in seconds a GiB, with drafts on. These are single runs, and the bar is 0.6 at 24 GiB, which was not run. **Zeros meet it, and patterns miss it.**

| | Zeros | A pattern | Zeros, 1 ms | A pattern, 1 ms |
|---|---|---|---|---|
| 8 GiB, three cores a node, on a quiet machine | 0.40 | 0.66 | 0.45 | 0.70 |
| 4 GiB, one core a node | 0.36 | 0.80 | 0.53 | 0.92 |

Spread, with chunks and one core a node, 2 GiB took 0.93 for zeros and 1.23 for a pattern. An eighth of the pages were not drafted there, and I do not know why.

The filling node's profile is flat. Translated code has 15%, comparing drafts 5% and copying 4%. Each page leaves translated code twice, once to skip its clear and once for its draft. Skipping a whole huge page's clear at once would save up to 0.1.

## Wrong guesses

- **That homes could make a run's pages as it came.** They have cores to spare, but this host takes 3 s to supply a GiB of new memory, and commits waited for that. A read-only frame that is copied in `Column::touch` left every reader as it was.
- **That a full epoch could just give a lease for reading.** The filler then took 16 extents by the page, which filled the next epoch. Only a node that has sent a run in that epoch now waits, so a kernel elsewhere does not.
- **That a flag on each used extent shows which way a fill goes.** When freed memory was filled again, both sides had it, and there were 20 requests for each extent. The last 128 uses are remembered instead.
- **That one list of 128 sole leases was enough.** Interleaved memory makes ten streams, whose 160 leases ahead pushed out the one in use. A sixth of the extents fell back to pages and lines, and zeroing took 4.3 s a GiB. Used and unused leases now have a list each.

Later, with guesses at leases and a sole lease even in a full epoch, 8 GiB took 0.37 s a GiB for zeros and 0.59 for a pattern, in one run each on another quiet machine. That is no gain that can be told from the machine's.

## What is left

- Memory that has been written is closed for the view, so clearing it again goes by the page. A home could see from its frames that an extent is one pattern, and lease it again, but `CLOSED` is read without a lock and so is never cleared.
- Reading a pattern back fetches each page whole, and a rebuild or a snapshot makes each page. A pattern whose period does not divide 64 bytes is ordinary data.
- Scattered first touches end a sole lease after three pages, and then go by the page or the line as before.

## Giving freed memory back: a design, not built

Linux reports free blocks of 2 MiB or more through virtio's balloon, and does not touch them until the device answers. The device would ask each extent's home to *blank* it: the home takes every page back as for a write, and stages zeros as
an ordinary change of that epoch. It then drops the frames, and a parity drops a row once all of its terms are known to be blank, which needs a bit for each term. To lease the extent again, a home must reopen it, which takes a
generation in each lease message and a lock on the path that reads `CLOSED`. The device is one more in the saved board, so that needs a version first.
