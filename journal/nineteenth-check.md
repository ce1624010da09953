# The check of mended stripes, the redo log and the new commands

A separate review, which wrote none of the hypervisor's code, ran `tests/promises/check` against f3fae31a, with scenarios of its own on the same clients and judge. Those are not in the repository.
There were 41 runs with 213 faults, on the new seeds 623354 and 623355, with `--minutes 0`. Each run had four cores for all of its nodes and clients, beside five others.

**No answer was wrong, and no write was lost.** P8, P11 and P20 were broken, as they were before. P55 was broken once, by a disk that did not stay full.
560f235c was not run again, so its figures are [the last check's](eighteenth-check.md), on other seeds.

## The five seconds

| Scenario, seed | P8 and P20, s | At 560f235c | Chunks | Turns of loops |
|---|---|---|---|---|
| `default`, 623354 | 3.4, **5.5** | 4.6 to **5.9**, **6.0** to **11.1** | 2,849 | 116 |
| 623355 | 3.5, 3.6 | | 2,124 | 30 |
| `far`, 623354 | **6.5**, **6.6** | 4.9 to **7.0**, **9.5** to **11.3** | 4,022 | 89 |
| 623355 | 3.1, 3.2 | | 4,576 | 161 |
| `far-races`, 623354 | 2.7, 4.2 | 2.8 to 3.7, 3.0 to 4.2 | 6,663 | 17 |
| `far-freezes`, 623354 | 3.0, 2.8 | 4.0 to **5.2**, 4.2 to 4.5 | 3,880 | 39 |
| `extents-tight`, 623354 | 2.2, 2.7 | 1.7 to 3.1, 2.2 to 3.4 | 0, and 181,000 drafts | 0 |
| `far-spilled`, 623354 | 2.4, 3.4 | Not run | 8,523 | 51 |

No row is worse than the worst of 560f235c.

## What broke

A record is named by its scenario and seed, and a time is that of the record.

| | Record | What happened |
|---|---|---|
| P8, P20 | `far-623354`, 57.6 s | A vCPU waited 6.5 s and a stream 6.6, after a second kill. |
| P20 | `default-623354`, 88.8 s | A stream waited 5.5 s, after a second kill. |
| P8, P20 | `call-loops-spread-623354`, 24.5 s | A vCPU waited 5.1 s and a stream 5.8, after one kill, with `SPANVM_NO_GATHER=1`. |
| P11 | `slow-623354`, 28.2, 38.0 and 46.5 s | Streams waited 5.9, 7.4 and 6.8 s. |
| P11 | `slow-623355`, 28.3, 37.6 and 50.7 s | They waited 7.8, 8.1 and 5.2 s. |
| P11 | `slow-pages`, both seeds | The same faults with `SPANVM_LINES=never`: six waits of 5.7 to 9.0 s. |
| P11 | `repairs-623354`, 43.5 s | A stream waited 7.3 s, when connections were reset in a repair. |
| P11 | `slow-table-623354`, 48.1 and 78.3 s | vCPU 0 waited 7.6 and **13.5 s.** |
| P55 | `disks-623354`, 100.4 s | A replica on a disk that had been filled still counted after 60 s. |

**`slow` breaks P11 at three losses of four,** with lines or without, so they are not the cause. `slow-spare`, whose losses wait for the second parity, had 2.5 s.
The last check did not run `slow`. [An earlier one](fourteenth-check.md) broke P11 with 7.8 s.

**`slow-table` may show a cost of lines behind slow links.** It has a table of 300 MiB on nodes of 160. With `SPANVM_LINES=never` its worst wait was 4.9 s. That is one run of each.
Only vCPU 0 stood still, where the judged thread shares it with a loop of system calls. The cause was not found.

**The full disk had room again within a second.** The fault came while the second parity was being made. The client told of the full disk, the write succeeded, and the replica stayed.
`full-again` repeats that, and records the free room. In two fills of three the replica stayed, and 16 MiB were free at the end, though only the node could have freed them. After a power cut of all nodes,
that replica alone had every confirmed write, both times. So the scenario should keep its disk full. It is unchanged, and ended before it could judge its last state.

The judge also flagged P94 in the three `bulk` runs. They ask for `status` during the boot, and `booting` was the right answer.

## What held

The other existing scenarios were `durable`, `durable-always`, `durable-shown`, `power-in-writes`, `no-room`, `pairs`, `pairs-in-folders`, `litmus` and `interrupts`.
In all, 2.1 billion additions, 14,767 lines of output and 8,140 answers over forwarded ports were right, and guests with redo logs went on after all 27 cuts.

| New scenario | What it does | Result |
|---|---|---|
| `grow`, `grow-cuts` | A node, the client, `resize` itself or all power is lost 16 to 150 ms into a `resize`. The guest then fills its new memory. | All eight were under way. Seven gave 0, and the one that was killed did when repeated. Every size and word was right. |
| `reach`, `reach-cuts` | Numbered, stamped calls to a server on loopback, whose answers are random, through nine faults. | Of 162 calls and 344 exchanges on a kept connection, none came twice, was undone or got another's answer. Three failed, each with a client's death. |
| `bulk`, `bulk-narrow`, `bulk-cuts` | 270 MiB of `--in`, 96 of stdout, 80 direct writes of data and zeros to `--disk`, and 360 MiB of `--out`. In each phase the client dies, and the devices' node or all nodes lose power. | All 24 faults came in mid-transfer. Every byte was right after a power cut of the client's disk. |
| `mended`, `mended-no-hub`, `mended-no-hub-in-folders` | One of ten nodes stays dead. Two more die as soon as `survives` is 2, twice in each run. | 256 MiB of ballast were right. The worst wait was 2.8 s. |
| `call-loops`, `call-loops-spread` | A loop of system calls writes a page that the threads of a large table read. | The sums were exact, but there were only 3 and 47 turns. |
| `bounces` | Spread threads share one page falsely, with no large table. | The sums were exact, in 7,886 chunks. |

The rules for `--reach` found a repeated call and a wrong answer that were planted in its record.

## What is not shown

- **Inputs by `O_DIRECT` were not reached.** They need 256 MiB free, and the guest of `bulk` had only that in all. This was seen too late for another run. Results probably went that way, but nothing counts it.
- **Nothing counts mended stripes, repeated ranges, holes or bounces.** `mended` had a hub, beside which nothing is mended, and its repairs read 699 and 761 MB. With `SPANVM_WITHOUT=hub` they read 292 and 348.
- **No fault is known to have found lines behind slow links.** `slow` asked for under 2,000. `slow-table` asked for 1.2 million, but none in the 15 s before either fault.
- 104 promises of the list, whose scenarios did not run.
- `--wait`, `--or-resume`, `--workdir`, a resume with no client waiting, and logs beside bad disks.
- More than ten nodes, nodes with cores of their own, and any commit after f3fae31a.

## What was added to the check afterwards

`disks` ran once, `bulk` twice and `mended` three times, on four cores, and they broke nothing.

| | How | Seen |
|---|---|---|
| `disks` keeps its disk full | ext4 is told to hold all of its blocks back, so what the node frees is of no use to it. | The replica was given up, and the worst wait was 2.4 s. |
| `bulk`: direct input | The guest has slots for asynchronous writes only once an input has gone that way. | 32 slots, and the cut came after 40 of 160 MiB. |
| `bulk`: holes | Replicas shrink as zeros are written. | By 128 MiB, with the cut among the writes. |
| `mended` | The bytes that a repair reads for each that it rebuilds, against 2*w* + 2. | 10.5 with stripes of 8. Beside a hub, with stripes of 7, it was 18.5, and the check said that it had missed its case. |

When the first node was lost, which also had all vCPUs, that figure was 34. It is not known whether its stripes were made anew. `mended` now loses a node with no replica first, which gave 10.4.

Reading those files by `exec` and `cp` beside the load, with five nodes on two cores, took over a minute for 160 MiB. So the job itself sums them, before and after the load.

**Bounces are still not shown.** A spread guest with a table of 1 MiB had 11,626 chunks, but 7,537 in a run half as long with `SPANVM_WITHOUT=bounces`. So chunks beside a small table are no sign of them. They need a count of their own.
