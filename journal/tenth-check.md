# The tenth check: plain rules, repair by reading, chunks and two losses

A separate review repeated [the outside check](../tests/promises/README.md), and extended it to what has changed since [the ninth](ninth-check.md).
It read the code only to trace P77 and P162, and for the name of a snapshot's file. Each scenario had four cores of its own, on a machine whose other cores were busy.

## What ran

No run lost or repeated a confirmed write, or a byte of input or output. There was time for 61 of the 75 scenarios.

| Commit | Seed | Scenarios | Faults | Reported |
|---|---|---|---|---|
| f5727cf | 190366 | `chunk-freezes`, `default`, `detached`, `errors`, `lines`, `litmus`, `no-room`, `old-blocks`, `own-copy-fails`, `power-in-repair`, `power`, `rack`, `repairs`, `rules`, `spilled`, `spread`†, `stale-folder`, `stale`, `two-copies`, `two-lost` | 89 | P4, P8, P11, P20, P162 |
| 9731a4e | 190366 | `absent`, `answers`, `at-output`, `bad-disks`, `blemishes`, `chunks`, `churn`, `commands`, `crowd`, `cut-resume`, `disk`, `disks`, `doubts`, `endings`, `escapes`, `freezes`, `interrupts`, `last-replica`, `late-hangs`, `mishaps`, `network`, `no-room`, `outages`, `own-copy-fills`, `own-copy`, `pairs-disks`, `pairs-spread`, `pairs-unasked`, `pairs`, `power-in-writes`, `remains`, `security`, `shootdown`†, `shown`, `sigterm`, `spill-fills`, `suspend`, `three-disks`, `three`, `twelve`, `two-full`, `upgrade` | 146 | P4, P8, P20, P45, P48, P51, P77, P153, P169 |
| aa03c7c | 694903 | `answers`, `chunks`, `commands`, `default`, `detached`, `errors`, `lines`, `litmus`, `old-blocks`, `pairs`, `power-in-repair`, `power`, `rack`, `remains`, `rules`, `stale-folder`, `stale`, `two-lost` | 62 | P4, P20 |

† With `SPANVM_LINES=eager-chunks`, which `chunks` and `chunk-freezes` set themselves. The first `default` and `spread` used the ninth check unchanged.
P45, P48, P51, P77 and P169 were reported by [wrong expectations](#what-changed-in-the-check). A scenario was repeated on its seed only after it had been changed.

**Not run:** `spill-hangs`, `slow-spells`, `workers`, `slow`, `slow-spread`, `loaded`, `timer`, `net`, `asid`, `code`, `thin-ticks`, `hot-page`, `spilled-start`, `turns`. Nor was `prove`, so of the new checks only that of P162 has been seen to catch a bug.
Nothing here tries `--second-parity` with spilling, a suspension or `--unprotected-output`, a pipe on stdout after a real reboot, or containers. Commits after aa03c7c are unchecked.

## What broke

| | What happened | Among the known issues? |
|---|---|---|
| P162 | `cp` from a kept disk exited 0 beside a dangling link. It also left out a link to a folder, which `run` copies. | [New](bugs/kept-disk-mishandles-links.md), and mended by the last run. |
| P4 | With one parity, output still leaves before protection. It also flows while every disk is full and `status` says "not protected". | [Yes](bugs/stdout-on-two-nodes.md). |
| P8, P11, P20 | One wait spanned two losses: 5.7 s at 65 MB/s, 6.1 s by the line, and 5.7 and 7.2 s in chunks. With one loss, a spread guest waited 5.4 s in chunks, and 8.5 and 8.8 s by the line. | [Yes](bugs/stall-behind-held-output.md). |
| P153 | A synced file waited 6.5 s, for held output and then for a full disk. That was at 65 MB/s, in the run that missed its case. | [Yes](bugs/disk-fills-behind-held-output.md). |
| P20 | In `default`, a loss just after a drain left three nodes, too few for the guest's RAM. A synced file waited 5.3 s. | It was not traced. [The row for guests that spill](bugs/slow-answer-spans-a-loss.md) now names it. |

## What changed in the check

The list has 170 promises. P156 to P170 are new. The words of the others stand, with a note on P36, P45, P48, P52, P57, P73, P75, P77, P126, P142, P144 and P145.
Those on P48, P73 and P75 are narrowings: a user now has to act where spanvm once guessed.

Several new rules are refusals, so an old test that expected 125 would have passed for the wrong reason.

| New rule | What would have been missed | Now |
|---|---|---|
| A lone replica is refused. | Whether it has every write (P45, P46), and whether a damaged, stale or given-up one is noticed (P50, P142, P152, P154). | The refusal is required, and the same bytes are then judged with `--stale`. All 31 choices among five folders must give the whole disk or none. |
| `resume` refuses another stdin. | A stale snapshot, and missing shares (P65, P66). | It gets the same pipe or `--new-stdin`, and its refusal must not be about stdin. |
| A drain begins 2 s after SIGTERM. | Losses during a drain (P36, P43, P141). | They come 2 s later. `churn` keeps the earlier kill too. |
| Each write to a log is synced at once. | Old blocks in it (P145). | The client is killed between the write and the sync. The check fails if no old block shows. |
| Full disks are waited for. | Errors on all disks (P57). | The disks fail instead, and `no-room` has the full ones. |
| Daemons give 125. | A disk that one holds open (P124). | That case has `--kill-leftovers`. P144's daemons are tried with it and without. |
| Repair is quicker. | A copy that is given up during one (P153, P154): it ended in 2 s, before any write. | The links have 20 MB/s, not 65. The limits are the same. |
| The runner leaves out dangling links. | The client's own guard (P107). | The links are also tried with targets in the guest. |

Three expectations were changed after they had failed. They await a review.

- **P45.** `last-replica` still read a lone replica through its node without `--stale`. It now needs the refusal first, and then the same bytes.
- **P77.** `rm --force` of a copy of a live run's folder now exits 0, by design, and the case wanted 125. The promise is that the copy ends nothing. The case now compares the original's nodes, record and replicas before and after.
- **P169.** The new `pairs-unasked` wanted `evict` to refuse half of the nodes, which no document promises. It waits instead, and says so. The guest stayed frozen, and that is what is now required.
