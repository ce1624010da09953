# The check of chunks as the default

A separate review, which wrote none of the hypervisor's code, ran the tests that the new default could change, gave the new path tests of its own, and ran `tests/promises/check` against it and against 560f235c.
Every run had four cores of an AMD EPYC for all of its nodes and clients, while the other cores were busy.

**No answer was wrong, and no write was lost.** One hang was found and mended. **The default is not shown to be as good as 560f235c on the five seconds:** both break them, and a fault that finds the vCPUs in chunks
can cost more: up to 1.5 s for one loss, and 3 s for two in a row.

## The outside check

In `far…` each fault waits until the nodes count new chunks, and in `extents…` new drafts. 560f235c counts neither, so its faults came at other moments, and the first 30 s later. A row is one run.

| Scenario, seed | Build | P8, s | P20, s | Counted | P8 and P20 at 560f235c |
|---|---|---|---|---|---|
| `default`, 620647 | 78870d86 | **5.3** | **9.9** | 5,800 chunks | **5.3**, **9.5** |
| `far`, 50216 | 7fefea31 with chunks | **8.0** | **6.7** | 8,600 | 4.9, **9.5** |
| | 58b2cd8e with chunks | **8.2** | **7.4** | 2,900 | |
| `far-races`, 50216 | 7fefea31 with chunks | 4.5 | **5.3** | 10,200 | 3.7, 4.2 |
| | 58b2cd8e with chunks | 3.1 | 4.2 | 3,600 | |
| `far-races`, 620647 | 78870d86 | 4.6 | **5.5** | 4,700 | 3.7, 4.0 |
| `far-freezes`, 50216 | 58b2cd8e with chunks | 2.2 | **6.8** | 3,500 | |
| `far-freezes`, 620647 | 8c69981b | 3.4 | **6.2** | 10,100 | **5.2**, 4.5 |
| `chunks`, 620647 | 78870d86 | 3.9 | 3.8 | 31,900 | |
| `extents`, 620647 | 8c69981b | 3.0 | **5.1** | 1.41 M drafts | 3.8, 5.0 |
| `extents-tight`, 620647 | 78870d86 | 2.6 | 2.7 | 197,000 drafts | 3.1, 3.4 |
| `extents-spread`, 620647 | 78870d86 | 3.7 | 4.9 | 27,000 drafts, 45,900 chunks | |
| `far`, 620647 | 669a61e0 | **8.1** | **8.9** | 3,400 chunks | |
| `far-races`, 620647 | 669a61e0 | 1.9 | 3.3 | 5,000 chunks | 3.7, 4.0 |
| `extents-tight`, 620647 | 669a61e0 | 2.5 | 2.6 | 235,000 drafts | 3.1, 3.4 |

The waits of over 6 s all came with two nodes gone, after a second kill or a kill during a drain, when output waits for the repair of three nodes that spill. In the last run of `far`, the spread vCPUs
had shown no new input by the second kill, 2.6 s after the first, so the two pauses counted as one. That scenario had 8 s in all three runs, where 560f235c had 4.9 in one.

The load of `extents`
[was written for the last check](seventeenth-check.md), and is now `drafts.c`. The two builds wait alike under it.

## What the default broke

| | Cause | Now |
|---|---|---|
| `stall-on-slow-links` waited 5.1 to 6.8 s at four faults of nine. | The vCPUs were spread and gathered every second or two. The steering for tables ignored slow links, and wiped what the other steering had learned. | Mended. Later runs had 5.2 and 4.2 s, with no chunk. |
| `kernel-waits-behind-programs` had a median of 3.8 s, where it had 1.6. | Its threads read the clock at each step, so a chunk had 200 instructions. Spread, they did half the work, and a command took two to five times as long. | Such threads are gathered. Four medians were 1.0 to 2.2 s, but the first commands still take up to 5.1. |
| The toy stood still for good. | [The devices starved.](bugs/devices-starve-behind-busy-vcpus.md) | Mended. |
| `far-hub` paused for 6.9 s, in one run of nine. | [Spread chunks crawled.](bugs/chunks-crawl-after-a-hubs-loss.md) | Open. |

**Why `stall-on-slow-links` has so little room on any build.** Its worst wait is always the synced file, which takes 0.25 s with a warm cache. Every view starts spread and gathers 0.3 to 0.5 s later, on a cold cache, so after a join
that request takes 1.1 to 2.2 s. The next fault may come within it. Only one parity is whole by then, so the loss is noticed after 1.7 s and not after 0.4. Then come another spread start and another cold cache. A view that started gathered should give back up to a second.

## New tests

- **The toy's races in user mode.** Only user mode with paging starts a chunk. With `user=1` the litmus threads and the random races run there, on a second mapping of memory, while the kernel takes the same pages whole.
  `user-litmus` commits some 17,000 chunks in 14 s, a fifth as many go stale, and with `no-read-hold` planted the toy sees store buffering's forbidden outcome. It found the hang.
- **`far-suspend` and `far-hub`** run `races table` on 128 MiB, with free steering, and each fault waits for chunks. They take 35 s where `steered-counter` takes over 200, of which 145 pass before its first fault.
- **No older scenario had to change.** Those on the toy run no program, and so no chunk. `thrashing` and `overflowing` have a table that the hub can hold, and reach what they did. `spread-linux` now runs chunks too.

## Wrong guesses

- That many of the 37 scenarios with a counter to reach would lose it.
- That the planted bug had caused the hang, since that run had one. It came without it too.
- That vCPU 0 starves in chunks, since it often has the worst wait. It lags the others by about a second at 560f235c too.

## Not checked

- `far-spilled`, bad disks, power cuts of all nodes, the redo log, and the new commands.
- More than ten nodes, or nodes with cores of their own.
- `spanvm-verify` was not made shorter. A fourth job on its sixteen cores would save a quarter, but single scenarios on four cores stalled for up to 4.4 s, and no whole run was tried so.

## Again, on 518b6729

Another separate review repeated the check after the last fix, with 560f235c beside it on the same seeds. Each scenario had four cores, and each kind of fault came once.
**No answer was wrong, and no write was lost. Both builds still break P8 and P20,** and nothing else. The last four seeds of `default` were added because the first looked worse.

| Scenario, seed | P8 and P20, s | At 560f235c | Chunks | Drafts, thousands |
|---|---|---|---|---|
| `default`, 310213 | **7.4**, **11.8** | 4.6, **9.0** | 1,526 | 75 |
| 185342 | **5.9**, **6.1** | **5.9**, **11.1** | 1,864 | 74 |
| 1215 | **5.2**, **6.1** | **5.7**, **6.0** | 5,584 | 73 |
| 1224 | **5.9**, **10.9** | **5.7**, **6.3** | 3,030 | 76 |
| 22303 | 3.7, **7.3** | **5.8**, **7.2** | 547 | 75 |
| `far`, 310213 | **6.0**, **6.2** | **7.0**, **11.3** | 1,971 | 74 |
| 185342 | **5.8**, **6.5** | **7.0**, **9.9** | 2,623 | 75 |
| `far-races`, 310213 | 2.9, 3.7 | 2.8, 3.0 | 10,174 | 8 |
| `far-freezes`, 310213 | 2.9, 4.0 | 4.0, 4.2 | 4,839 | 75 |
| `extents-tight`, 310213 | 1.9, 2.2 | 1.7, 2.2 | 0 | 190 |

The long waits followed a second kill or a kill during a drain, but for three in the first row: lost packets (6.2 s), a hung worker (5.5) and one kill (5.1). Neither build is better throughout.
`loans` held. The hub's loss in chunks passed once, which does not show that it is mended.
