# The seventh check: held output, and bad disks in a failover

A separate review, made without sight of the code, repeated [the outside check](../tests/promises/README.md) and extended it to the mends since [the sixth](sixth-check.md).
The machine's load was 45 to 80 on 32 cores. Each scenario had four of them, which others shared, so the times are noisy. No run lost or repeated a confirmed write or a byte of input or output.

| Commit | Check | Seed | Scenarios | Faults | Broken |
|---|---|---|---|---|---|
| bc9fecb | The first, unchanged | 59053 | all 22 | 100 | P4, P11 to P14, P20 |
| bc9fecb | The sixth | 73825 | 13, about data | 47 | P4 |
| 7f2dc02 | This one | 105997 | 48 of 52 | 179 | P4, P8, P20, P75, P94, P124, P140 |

The first check also reported P53, because it waits for a node with a hung disk to leave, and P73, because it was started under `nohup`, so that its client ignored SIGHUP.

## What was added

The list has 145 promises. P138 to P145 are new, and none was dropped or softened. The new scenarios are `at-output`, `doubts`, `spill-fills`, `spill-hangs`, `sigterm`, `stale-folder`,
`last-replica`, `old-blocks`, `outages` and `endings`. `prove` caught all 34 of its faults at 354fcbe. Of the new promises it spoils only P138 and P139. Before output was held, `at-output` lost the guest.

P4 is judged as before, and also by the first `status` after output has come again, since a spell without protection can now be too short for an answer to fall in it.

P56's steps are stricter than the first check's: two replicas of three are damaged, and no node may leave. P45's were as strict for a copy of a folder, but no longer recovered through
a restarted node that has the only replica. `last-replica` now does, and held.

The check had a bug from the start. A dropped node begins its new life about 0.8 s after the view. If the check still held one of its threads, Linux kept the node waiting until that thread
was reaped, which never happened, and P24 was reported broken. The thread is now reaped.
