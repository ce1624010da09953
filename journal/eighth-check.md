# The eighth check: late hangs, and what is left of a run

A separate review, made without sight of the code, repeated [the outside check](../tests/promises/README.md) and extended it to the mends since [the seventh](seventh-check.md).
No run lost or repeated a confirmed write, or a byte of input or output. But for the first row, up to three scenarios shared four cores, and the machine's load was 60 to 130 on 32 cores.
So a wait that was too long says little, and one that was short enough says more.

| Commit | Check | Seed | Scenarios | Faults | Broken |
|---|---|---|---|---|---|
| b9d9b6c | The first, unchanged. Eight scenarios at once, on four cores each. | 105775 | all 22 | 97 | P4, P8, P12 to P14, P20 |
| b9d9b6c | The first, unchanged | 718456 | all but `slow-spread` | 83 | P4, P8, P13, P14, P20 |
| b9d9b6c | This one | 344556 | the 7 about commands and files that the first lacks | 10 | P75, P124 |
| 7fea2aa | This one | 344556 | the other 25 that it lacks, and `default`, `freezes` and `power` | 100 | P4, P8, P20, P21, P94, P138 to P140 |
| 36f64a8 | This one | 344556 | `endings`, `answers`, `detached`, `errors` and `old-blocks` | 16 | P75, P124 |
| 4cc81e9 | This one | 344556 | `remains`, `mishaps` and `escapes` | 0 | |

The first check also reported P53 both times, because it waits for a node with a hung disk to leave, and so it did not reach P55 or P56. At seed 718456 it reported P24, and ended `spread` after two faults,
because it [never reaps a thread that it has held](seventh-check.md#what-was-added).

## What broke

| | What happened |
|---|---|
| P4 | Output left before protection 25 times in 64 spells at seed 105775, and 39 times in 52 at 718456. At 7fea2aa it waited for protection in few losses. |
| P138, P4 | In `at-output` a guest of 192 MiB on five nodes spoke 2.5 s after a loss, unprotected. A second loss at that line ended it. It outlived the one try before. So a busy host is enough for [that bug](bugs/stdout-on-two-nodes.md). |
| P8, P20 | In `spilled` a vCPU waited 5.2 s and a stream 6.7 s at seed 105775, and 7.7 and 8.5 s at 718456. In `default` a stream waited 5.1 s once. In `hot-page` [a vCPU starved](bugs/hot-page-starves-a-vcpu.md) for 9.2 s. |
| P14 | 5.8 s and 9.9 s in `crowd`. |
| P13 | 11.7 s in `loaded`, and 62 s with other scenarios on its cores as well. |
| P12 | 87 s, as before. |
| P140, P94, P20 | [A hung disk under spilled pages](bugs/hung-disk-with-spilled-pages.md) froze the guest until it answered, as before. `status` named the node. |
| P139 | A stream waited 5.8 s, of which 1.8 were before the loss, during a rejoin. A full disk that had already failed its test was still given a second and a half. |
| P21 | 5.1 s from the mending, with one node dead. The view came after 3.6 s. |
| P75 | [`attach` asked for a log to be cut](bugs/old-blocks-fail-attach.md) that nobody else had written to. That was not among the known issues, and now is. |
| P124 | [A writer that polls for longer than the grace](bugs/looping-opener-killed.md) is still killed. |

Three messages mislead, and break no promise on the list. For one answer after a planned view, `status` can say that the job has no client while it has one. `--stale` says of a copy that it knows to be stale
that it "has every confirmed write, unless" the guest went on. And `--help` gives `--grace` only one of its two meanings.

## What was added

The list has 150 promises. P146 to P150 are new, and held, P146 with a wait of 4.8 s. The words of P1 to P116 were compared with the first list's: none is dropped or softened. The new scenarios are `late-hangs` and `remains`.
P114 is now judged, with a stand-in for systemd, and held. P15, P16 and P18 need a whole machine, P113 a fresh one, and `make test` runs a part of P116.

The new case for [the alert on a lost guest](bugs/lost-hidden-by-its-client.md) fails at b9d9b6c and holds at 7fea2aa. The case for P150 once gave up on its guest before the fault, after 30 s where it meant to wait for 60.

`prove` caught 33 of its 35 faults as it expects to. The planted `early-output` showed as a garbled line, P30, at which the judge stops reading, and so not as P3. The guest's own skipped remapping
was missed twice: on these cores it came and went while the workers were still filling their table. It now waits until they look, is as brief as before, and was caught in 2 runs of 2.

## After the fixes that followed

The original check ran whole at `45b7f0b`, on seed 178141, with 97 faults, and eight scenarios at once on four cores each. No confirmed write and no byte of input or output was lost or repeated.

| Broken | |
|---|---|
| P4 | In 24 of 59 spells, which is no better than at `b9d9b6c`. Some are in `default`, whose guest is small. |
| P8, P20 | 5.3 and 6.4 s in `default`, over two losses. Up to 7.7 s in `spread`, and one stall in `spilled`. `crowd` held. |
| P12, P13 | 90 s and 9.8 s. |
| P55 | Its step expects a node with a full disk to leave, which now costs only its replica. |

`spread` was then run seven times at once on that seed. Its worst waits were 7.0, 6.3 and 5.3 s, and without [turns](bugs/spread-on-slow-links.md) 6.8, 7.4 and 15.4 s. At `b9d9b6c` it was 6.4 s, in a run that ended after four faults.

In a separate review, on a build that was not kept, a node with a stopped worker was once not dropped within 60 s (P23), though the guest went on. That was [traced later](bugs/sleeping-worker-hangs-unseen.md).

P139 did not break again, in the ninth check or in three more runs of `doubts`, one of them on seed 344556. Their twelve faults had waits of at most 4.6 s. Of the one wait of 5.8 s, 4.0 came after the loss.
A full disk is still given its second and a half, and a loss beside a full replica leaves one good copy, which is [among the known issues](bugs/disk-fills-after-a-failover.md).
