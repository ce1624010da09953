# The eleventh check: two parities by default, keepalives and loans

A separate review repeated [the outside check](../tests/promises/README.md), and extended it to what has changed since [the tenth](tenth-check.md).
It read no code of the product. Each scenario had three cores of its own, half of the usual six, on a machine whose other cores were busy. That may have lengthened the waits.

## What ran

No run gave a wrong answer, or lost or repeated a confirmed write, or a byte of input or output. No healthy node was dropped. There was time for 32 of the 83 scenarios.

| Commit | Seed | Scenarios | Faults | Broken |
|---|---|---|---|---|
| 0cb65c3 | 527741 | `always-lent`, `at-output`, `at-quick-output`, `chunks`, `default`, `early-hangs`, `litmus`, `pairs`, `pairs-chunks`, `pairs-in-folders`, `power-in-quick-repair`, `stale`, `three-lost`, `two-lost` | 66 | P4, P8, P20, P170 |
| 53e3ce9 | 803159 | `bad-disks`, `chunk-freezes`, `cut-resume`, `freezes`, `interrupts`, `late-hangs`, `loans`, `pairs-disks`, `pairs-unasked`, `power`, `power-in-writes`, `rack`, `rules`, `shootdown`, `shown`, `sigterm`, `spread`, `stale-folder` | 72 | P4, P20, P146, P170, P173 |

In all, 68 promises held, 6 broke, 92 were not reached, and 7 are judged elsewhere. Their records have 10,488 lines of input, 1.07 billion additions,
2.1 million flag tests, 1.2 million interrupts, 210,088 chunks and 995 loans. Chunks were on by default in both commits. Later ones are unchecked.

Of the cases only `rules` ran. The scenarios for spilling, full disks on all nodes and a loaded host did not, and the new `pairs-again` has never run. Nothing tries `resume --moved`, a rolled-back file system or `--unprotected-output`.

## What broke

Each command is `make promises CHECK="--minutes 0 --cores 3 ARGUMENTS"`, on six cores. A seed fixes the faults and not their timing, so a wait may differ. None was traced.

| | What happened | Arguments | Known before? |
|---|---|---|---|
| P4, P170 | The devices' node died and a replica's disk hung. For 0.8 s `survives` was 0 and disk writes waited, but output did not: 2 new lines and answers left, and another time 4. | `--seed 527741 early-hangs`, `--seed 803159 late-hangs` | No. |
| P4 | On two nodes, 231 left in 10.9 s. | `--seed 803159 sigterm` | [Yes](bugs/stdout-on-two-nodes.md). |
| P20 | A disk hung under a second parity, and no node was lost. Output came with gaps of up to 2.3 s while that lasted, and a synced file waited 7.0 s. | `--seed 527741 pairs-in-folders` | No. |
| P8, P20 | The first loss cost the second parity, and the later ones came before it was back. With output held for the repair, three of them paused for 5.0, 5.1 and 6.3 s. | `--seed 527741 default` | No. usage.md has the rule, but the README promises five seconds. |
| P8, P20 | A spread guest's wait spanned two losses: 5.7 s for a stream, and in chunks 7.8 s, and 6.4 s for a vCPU. | `--seed 803159 spread`, `--seed 527741 chunks` | [Yes](bugs/stall-behind-held-output.md). |
| P20 | In chunks, `exec` waited 5.2 s from a resume into a drain. | `--seed 803159 chunk-freezes` | No. |
| P146 | A synced file waited 5.4 s for a failover and a disk that hung in it, without keepalives. | `--seed 803159 late-hangs` | [Probably](bugs/disk-hangs-in-a-long-repair.md). |
| P173 | All nodes' folders were removed. The client saved the disks and advised `recover-disk --state`, which exited with 125, with the nodes up or down. `cp` worked, and `stop --force` wrote the disk back. | `--cases 15 rules` | No. |

## What changed in the check

P171 to P173 are new. The words of the others stand, with a note on P4, P7, P8, P12, P68, P157 and P168. That on P8 is a narrowing, and the judge still allows only 5 s. No limit was changed.

| New rule | What would have been missed | Now |
|---|---|---|
| Two parities are the default. | A guest that two losses end, and output that waits for a repair. | `two-lost`, `last-replica`, `power-in-repair`, `at-output` and `slow-spells` have `--one-parity`. `three-lost`, `power-in-quick-repair` and `at-quick-output` have the default, as do all `pairs` but one. P4 is judged with two parities too. |
| A loss is noticed after 0.4 s. | A disk that hangs in the failover, and the first line after it, which was known by a second's silence. | `late-hangs` does without keepalives, and `early-hangs` aims earlier. A silence of 0.35 s counts. |
| Loans replace turns. | Whether any hart is lent. | `loans` has the faults of `turns`, and `always-lent` has losses. Both fail without a loan. |
| SIGTERM reaches the job 2 s later. | A loss while the job ends. | Half of those losses come 2 s later too. |

Of `prove`, only 25 spoiled records were tried, made from these runs and not from its own seed. The judge caught 22. The other three are planted at fixed moments, which in this `default` fell in a client's
absence and in a real hold. The tenth check's judge misses them there too, and both catch them in the record of `spread`.

## Two scenarios that a later review mended

That review ran at 5f01056, and had read the code. No limit was changed.

- **`loans` lent no hart.** Its threads fight at every step, and a hart is lent only after a quiet run. They now work alone between their steps, on a sum that they check, and each fault waits for a new loan.
  Three seeds passed, and the two that were counted had about 3,000 loans each. A planted slip was caught. `slow-freezes` keeps the old load, with the same faults.
- **`slow-unheld` broke P4 and P170 by asking to.** A run with `--unprotected-output` is now no evidence for or against those, or P138. The same record without that flag still breaks both, and `slow` has its faults with default settings.
