# The tenth check: plain rules, repair by reading, chunks and two losses

A separate review repeated [the outside check](../tests/promises/README.md), and extended it to what has changed since [the ninth](ninth-check.md).
It read the code only to trace P77 and P162, and for the name of a snapshot's file. Each scenario had four cores of its own, on a machine whose other cores were busy.

## What ran

Seed 190366, at f5727cf and 9731a4e. No run lost or repeated a confirmed write, or a byte of input or output.

## What broke

| | What happened | Among the known issues? |
|---|---|---|
| P162 | `cp` from a kept disk exited 0 beside a dangling link. It also leaves out a link to a folder, which `run` copies. | [New](bugs/kept-disk-mishandles-links.md). |
| P4 | With one parity, output still leaves before protection. It also flows while every disk is full and `status` says "not protected". | [Yes](bugs/stdout-on-two-nodes.md). |
| P8, P11, P20 | One wait spanned two losses: 5.7 s at 65 MB/s, 6.1 s by the line, and 5.7 and 7.2 s in chunks. With one loss, a spread guest waited 5.4 s in chunks, and 8.5 s by the line. | [Yes](bugs/stall-behind-held-output.md). |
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
