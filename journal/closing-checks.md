# The closing checks of 0.2.0

The last code is 2ee81352. It differs from c05fdb57 by four small fixes: `--wait` after a hang-up, a lender's allowance, a short archive with the order of saved views, and one wait in `spanvm-verify`.

| Check | Commit | What it gave |
|---|---|---|
| `.ci/run`, on a clean clone | c05fdb57 | 605 of 606 in 34 minutes. `runs-wait-for-a-shared-cluster` failed, [by a race](sharing-a-cluster.md#two-that-wait-at-once). |
| | 2ee81352 | All 606 passed, in 35 minutes. |
| `make demo`'s assembly, within those | Both | Right contigs, in 7 s |
| `make test-released` | c05fdb57 | Formats 1 to 3 resume, and 12 scripts pass. |
| `make test-open`'s scripts | e86e697a | 29 failed as expected, and 9 did not show their bugs. They were not run again. |
| The reproducers that came with this release's plan | 2ee81352 | 13 of 19 pass. Still there: lending needs protection, a cache line has no size, a million descriptors, x86 NUMA calls, x86 `popen`, and freed memory in snapshots. None loses data. |
| The simulator, from seeds 77123000 and 88123000 | 2ee81352 | 1,490 runs of nine kinds passed. |
| [The outside check](twentieth-check.md) | c05fdb57 | No wrong answer or lost write, and waits of up to 12 s |
| [The main job, in turn with 560f235c](where-the-time-goes.md#at-8485ec47-and-c05fdb57-in-turn-with-560f235c) | 8485ec47, c05fdb57 | idba is at least 1.6 to 1.9 times as fast, and the counter 3.5 times. |

## What was not run

- **No assembler on the whole genome with a node killed.** The counter was tried so on eight cores, in part beside a build. It failed over and was protected again, but was stopped at 150 s, unchecked.
- abyss three times, minia, the jobs with a hub, `pooled` after bwa's fix, `size`, `io`, `hot-page` and `ten_vs_five_nodes`.
- [The first version's](baseline.md) command. That version had not finished idba on 400 kb after 783 s, unprotected. [Today](deletions.md#how-it-was-measured) such a job takes about 30 s, protected and on a third of the cores, so the ratio is over 25, from different machines.

## Tests that a separate review found weaker

- The real-node script for two disks that hang in turn failed once on loaded cores, and was replaced by a test of the writer alone. That does not cover the bound of five seconds, which the outside check then saw broken.
- In the simulator's lapses, a view that is held no longer counts as held output, and has no bound of its own.
