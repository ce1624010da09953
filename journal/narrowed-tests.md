# Tests that had grown narrower

Four changes to the system each came with a small change to a test, or changed what an unchanged test reached. All the tests still passed. Each was
found by reading the test's history, and mended so that the old runs are back beside the new ones.

| What had happened | Now |
|---|---|
| Sweeps were added to both of the simulator's workloads, so no seed ran its old guest. | The guest is built twice. The build with sweeps is byte for byte the one before the mending, and the other differs from the first guest in ten bytes, at the same size; its checks have moved down by some lines. |
| Every simulated node said that it had one core, so all vCPUs shared TLBs. | `--cores many`, `one` or `unequal`. The last is new, and moves vCPUs between the two kinds. |
| A written copy stays writable at a cut, and the directory's model has writers that always write. So only the home and the one idle node lost their right at a cut. | Every writer can lose it at two cuts in a row, or give it up with its bytes. Each search asserts that each of them lost a pinned page so. |
| Gathering became the default, and only some of `spanvm-verify`'s scenarios got a spread twin. | `--spread`. 21 others passed with it, through 90 faults, with a worst pause of 3.64 s. `make test` does not run it. |

A flag in the guest's plan would have been simpler than two builds. But it changes the instructions of both workloads, and with them every interleaving.

The directory's searches now have 75,697 states for three nodes and 432,197 at most, where `exhaustive-checks.md` has 51,556 and 295,860. They found no flaw.
One thing went wrong on the way. The test that links must keep order takes any flaw, and with the new steps it found an overtaken write-back first, which
would have hidden the rest. It now searches with and without them.

## A planted bug that mostly hangs

`skipped-invalidation` failed every run below. But it counts as caught only if the guest prints a wrong value, and when it strikes a barrier's page
first, the guest hangs. It escaped its four seeds in `memory`. On an 8-core machine that was running the simulator too:

| Scenario | `memory` | `spread-memory` | `spread-hub` | `spread-litmus` | `spread-counter` | `hot-page` |
|---|---|---|---|---|---|---|
| Runs with a wrong value | 0 of 4 | 5 of 14 | 1 of 12 | 2 of 4 | 1 of 5 | 4 of 5 |

We expected `spread-hub`, with 32 times the data, to bury the barriers, and it did not. The bug is now hunted in `hot-page`. Counting a hang as
a catch was the other way, and would have shown nothing about the guest's checks.

## Second faults that had lost their aim

When output came to be held for the repair, the faults that follow a failover were aimed anew, and their old aims were dropped. Both kinds now run.

| What had happened | Now |
|---|---|
| `second-fault` struck within 1.8 s of the kill, not 2.5 s, and never at the first output. | It strikes twice in each of three ways: within 2.5 s, at the new view, and at the first output. It fails unless it has found the guest in each state. |
| Nothing showed that `rebuild` ever hit the end of the seeding, and it no longer struck as the recovery grace ends. | One fault waits until `status` shows three quarters of the repair done, and must find the guest unprotected. Another strikes at the end of the grace. |
| The simulator's `late` struck at the third epoch of a failover's view. | `late` aims at the end of the grace again, and `in-repair` at that epoch. The tests count the hits of each. |

Such a state lasts for a moment, which a busy host can miss. So the fault is aimed again, up to twelve times in a run, and every try is judged.

Two more tests had been eased, and are as they were: the [metrics of a lost guest](bugs/lost-hidden-by-its-client.md) with its client alive, which hid a bug, and the membership
oracle's rule that a failover needs protection, which now gives way only where parity has no room. One cannot be put back. Three of `spanvm-verify`'s Linux workloads
kill their background loops after the last fault, since [a run that leaves one exits 125](bugs/polling-server-fails-the-run.md).

## A later audit

A separate review read what changed from `b9d9b6c` to `f783b85` in the acceptance tests `suspend`, `disks`, `faults` and `liveness`, and found each at least as strict.
`job/old-blocks-fail-attach` was not: it cut the power 0.3 s after the write, so a stamp that was synced late would have passed. It now cuts as soon as the client is at rest.
Its first form could also strike [inside the write](bugs/power-cut-inside-a-write.md), which has a script of its own.

## Fresh seeds that were too slow

No fresh seed gave a wrong answer or broke an invariant: 5,400 of `spanvm-sim` in random modes, 21,000 of the disks' and 4,000 of the membership's. Twelve missed a time limit, and each of them finishes when it is given longer. No limit was raised, so those seeds still miss theirs.

- Eleven runs of `spanvm-sim` took over 240 s, nine of them with `--without all`. Those that were traced have more work than the limit allows for, and no vCPU starves.
  One with heuristics is `--work scattering --frames few --lines eager --seed 500235`, which was traced:

  | | Seconds | Instructions | Misses |
  |---|---|---|---|
  | As it is | 264 | 2.03 million | 256,000 |
  | Without gathering | 66 | 2.03 million | 62,000 |
  | With plenty of frames | 25 | 1.67 million | 13,000 |

  Its nine vCPUs count at random in 99 pages. They are gathered on a node with 48 frames, which has over 80 pages of its own spilled, and a round trip takes 3 ms. So every eighth instruction misses. In each 20 s from the 20th
  to the 160th, every vCPU had 2,900 to 3,600 misses and ran over 10,000 instructions. Gathering is a poor choice there, which costs only speed.
  Twenty-nine more such runs were found among later seeds, all with round trips of 3 or 8 ms and without gathering. They finished within 1,040 s, and after its last fault none had a vCPU wait over 3.8 s from a miss to its next instruction.
- Seed 74072 of the membership's `nodes_whose_folders_fill_and_empty_go_on_once_random_faults_end` needs a little more than its 60 s. One member has no room on its disk,
  so a move takes 33 batches, all but the first of one or two slabs. The guest runs and is protected meanwhile, and no promise bounds the time of a move.

## Ballast in `/dev/shm`

A job's files in `/dev/shm` are now fetched as work that did not leave. `protection/repair-uses-up-the-grace` and `services/xfs-refuses-reserved-spill` kept their ballast there, so they now mount a tmpfs of their own.
A separate review found their judges as strict as before. The benchmark `scale` now keeps its victim silent until the repair has ended, so its pause and its time to rejoin cannot be compared with older figures.

## A panic before the console

Three tests gave Linux `mem=16M`, so that its first large allocation failed before it had a console. That was a table of 16 MiB, which the kernel no longer has, so it booted on and panicked much later.
They now give `mem=8M`, at which it fails as early. Their limits and assertions are the same.
`programs/small-guest-opens-no-saved-image` now gives 36M and not 48M, or Linux would have too much left to count as small.

## Two new scripts that could have failed by chance

A separate review found these before either had failed. `power/assembly-meets-three-cuts` now uses `--durable always`, since a stall of the host's one disk rightly lets the logs of `auto` lapse.
`programs/large-container-is-opened-once` no longer compares its first run's stderr, where a loaded host's notice could appear.

## Filling a running node's disk

`leave_free 0` read a disk's free space and then took all of it. Once a node wrote in between, so the script failed before it had tested anything. It now looks again until the disk is full.
