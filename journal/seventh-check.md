# The seventh check: held output, and bad disks in a failover

A separate review, made without sight of the code, repeated [the outside check](../tests/promises/README.md) and extended it to the mends since [the sixth](sixth-check.md).
The machine's load was 45 to 80 on 32 cores. Each scenario had four of them, which others shared, so the times are noisy. No run lost or repeated a confirmed write or a byte of input or output.

| Commit | Check | Seed | Scenarios | Faults | Broken |
|---|---|---|---|---|---|
| bc9fecb | The first, unchanged | 59053 | all 22 | 100 | P4, P11 to P14, P20 |
| bc9fecb | The sixth | 73825 | 13, about data | 47 | P4 |
| 7f2dc02 | This one | 105997 | 48 of 52 | 179 | P4, P8, P20, P75, P94, P124, P140 |
| 085065a | This one | 71857 | all 52 | 196 | P4, P8, P12, P20, P40, P75, P94, P124, P138, P140 |
| 20a05ef | This one | 39760 | 10 of 52 | 54 | P4, P20, P94, P138, P140 |

The first check also reported P53, because it waits for a node with a hung disk to leave, and P73, because it was started under `nohup`, so that its client ignored SIGHUP.

## What broke

At 085065a, 127 promises held, 10 were broken, 2 are judged through others, and 6 are not judged. P11, P13 and P14 held, with waits of up to 3.1, 3.4 and 4.0 s.

| | What happened |
|---|---|
| P140, P94, P20 | A disk hung under a guest that spills, and another node was lost. The guest was frozen until the disk answered, and then went on unharmed: 3 runs of `spill-hangs` in 3. This is against P54 and P118 too. It is [what is left](bugs/spill-onto-a-hung-disk.md) of an earlier bug. |
| P8 | In `hot-page` one of 128 vCPUs did no work for 9.2 s, in 2 runs of 2 at 085065a, which took 81 and 148 s. At 7f2dc02 two runs took 12 and 20 s and broke nothing, one of them at the same time. |
| P8, P20 | With output held, vCPUs waited 5.2 to 6.0 s in `spread` and `churn`, and 9.2 s in `spilled`. Either the guest was behind before the loss, or a second fault came as soon as it was protected, so that one wait spanned both. No run broke P8 before output was held. |
| P20 | Writes waited 5.2 to 7.0 s when a replica's disk filled around a failover: 3 runs of `spill-fills` in 3. |
| P20, P40 | Waits of 5.0 to 5.5 s in `twelve`, `absent` and `network`, which the load can explain. P40 is broken by any other breach in `network`. |
| P12 | A stream stood still for 93 s, as before. |
| P75 | On an ext4 that does not order its data, `attach` failed and asked for the log to be cut, although nobody else had written to it. After the cut it was exact. |
| P124 | [A writer that polls for longer than the grace](bugs/looping-opener-killed.md) is still killed. |
| P138 | Once, output came after 2.3 s, and protection after 3.3 s. |

### P4, loss by loss

| Output came | 7f2dc02 | 085065a |
|---|---|---|
| only once `status` said protected | 38 | 20 |
| with only the third replica missing | 9 | 5 |
| while more was missing | 6 | 45 |
| on two nodes | 7 | 6 |

The second run had a higher load, and the four scenarios with slow links or crowded cores, which account for 9 of the 45. But `default`, run on both builds at the same time, waited for protection in 8 losses of its first 11 at 7f2dc02,
and in none of 9 at 085065a, where protection was back only after 5 to 9 s. There the older build broke P8 and P20, with 5.8 and 10.4 s, and the newer did not.

A second node was struck at the first line after a loss 20 times since output is held, and the guest outlived each.

### At 20a05ef

One run of `default`, `at-output`, `spilled`, `spill-fills`, `spill-hangs`, `sigterm`, `power`, `two-lost`, `detached` and `errors`, with `--minutes 0`, at a load of 73 to 90. Other tests shared its cores.
47 promises held, 5 were broken, and 85 were not reached. P8 held, with waits of up to 3.9 s.

- P140, P94 and P20 broke only in `spill-hangs`, as above. The guest stood still for up to 17.9 s, and `status` named the node that hung.
- P138 broke once, in `default`: output came after 2.5 s, and protection after 2.9 s.
- P4: output waited for protection in 2 losses of 21, and 2 more were on two nodes. In `default` it waited in 1 of 10, and the longest wait was 3.8 s.
  So on a host this loaded, the narrower test for load does not bring the hold back.

## What was added

The list has 145 promises. P138 to P145 are new, and none was dropped or softened. The new scenarios are `at-output`, `doubts`, `spill-fills`, `spill-hangs`, `sigterm`, `stale-folder`,
`last-replica`, `old-blocks`, `outages` and `endings`. `prove` caught all 34 of its faults at 354fcbe. Of the new promises it spoils only P138 and P139. Before output was held, `at-output` lost the guest.

P4 is judged as before, and also by the first `status` after output has come again, since a spell without protection can now be too short for an answer to fall in it.

P56's steps are stricter than the first check's: two replicas of three are damaged, and no node may leave. P45's were as strict for a copy of a folder, but no longer recovered through
a restarted node that has the only replica. `last-replica` now does, and held.

The check had a bug from the start. A dropped node begins its new life about 0.8 s after the view. If the check still held one of its threads, Linux kept the node waiting until that thread
was reaped, which never happened, and P24 was reported broken. The thread is now reaped.
