# The sixteenth check

## Separate reviews

| What was tried | Minutes | New bugs | Regressions among them |
|---|---|---|---|
| The clients' record under 384 faults, with 106,837 requests. It had no wrong byte or lost write, and reached about 55 promises. Its checker caught 19 of 19 spoiled records. | 35 | 2 | |
| The changes to the core. 504 random rounds held, and 143 losses while a third node joined a pair. | 30 | 3 | |
| The changes to the operator's tools | 40 | 14 | |
| The changes to the client, and the image cache, witnesses, containers and shares beside other users' files | 30 | 8 | 1 |
| The fixes to slow parity disks, `stop` and pairs | 30 | 1 | 1 |
| The fixes to the gate, the scrub and shutdowns | 25 | 3 | 1 |

Two bugs were found twice, so there are 29. Seven stay open, and one of those can lose a guest: [two scrubs that stop together](bugs/two-scrubs-stop-together.md).
Work on the fixes found or confirmed four more, of which [one](bugs/mount-below-a-share-goes-missing.md) is partly open. The first three reviews were meant to take an hour.

No review has tried the fixes that followed the last three rows, or those to a mount below a share, a small guest's saved image, and a full folder at `stop`.

The changed tests were reviewed, and are as strict as before, with two remarks. `same-descriptor-repeats-stdin` now waits for the digest, and so leaves out the case without one.
`split-pair-goes-on-once` does not assert that it has removed the witnesses' notes.

## A long run

A guest on five nodes ran for 38 minutes through 58 faults, with no wrong answer. Output paused for at most 1.7 s and `exec` for 2.9 s, with no trend.
The one node that lived throughout stayed level in memory, threads and descriptors. The client grew from 31 to 43 MB, and was still growing. Logs grow without bound, and so do two notes for each suspension and one file for each life of a node.

## The outside check

All scenarios ran on 63588c8e with seed 940117, on four cores each, beside other tests and builds. Of the promises, 158 held through 332 faults, and 8 broke. None of those is about a wrong answer or a lost write.

| Broken | How |
|---|---|
| P94, P140, P20 | A disk that hangs or fills under spilled pages, for up to 19 s. |
| P153, P20 | In `own-copy`, output waited for a whole repair, which had not ended after 90 s. That was [a regression](bugs/bad-disk-discounts-a-parity-in-ram.md). With its fix the same seed waited 6.1 s, and the repair took 59 s. Why it took longer behind a closed gate was not traced. |
| P11, P13, P20, P21, P146, P153 | Waits of 5.2 to 8.1 s. P146 held in the last check, and that same regression was in this build. |

## What the fixes cost

`spanvm-bench assemble --only spanvm --figure vs-qemu --job idba --guest-mib 448 --runs 1 --seed 52110`, in turn on a quiet machine of 32 cores. Every answer passed its check against the genome.

| idba, in seconds | f15e914 | a0e3eb4e |
|---|---|---|
| | 105.3, 92.3, 89.9 | 88.3, 85.1, 89.5 |

So no cost shows. Earlier comparisons, of idba and of abyss, found 5 to 6%, which is less than one build's runs differ by. QEMU was not timed again.

## The last checks

These ran on a clean clone of a0e3eb4e, unless the row says otherwise.

| Check | Result |
|---|---|
| `.ci/run` | Passed in 40 minutes: 1,370 tests, and 524 scripts. Of the 39 open ones, 32 failed as expected. |
| `make demo` | Passed. |
| The 83 reproducers of the bugs at f15e914, as they were written | All passed. |
| The simulator, from seed 940117000 | 150 seeds each of `all`, `promised`, `pairs` and `in-repair` passed. |
| The three reproducers of vCPUs that ran in two places, on 11cd347e | Each passed ten times in a row. |
| idba on *E. coli*, on ten protected nodes | **No answer.** It was stopped after 50 minutes on four cores, on 11cd347e, and after 11 minutes on twenty, by when it had run 435 billion instructions. So its contigs are still not compared with QEMU's. |

## Leads

- With every disk slow, a second parity is given up and made anew about every 2 s.
- `survives` can be 2 while a second parity lies on a disk that is known to hang.
- The scrub says nothing of a failed spill file while the guest is unprotected.
- One run hung after a second node was killed. Two more did not, and the rig was not ruled out.
- Of 213 jobs whose readers died at random, one exited with 125 and told of 41 KB too little. That was before [the last such fix](bugs/quiet-job-hides-a-dead-reader.md).
- `suspend` of a pair took 15 s beside a stopped node that had been evicted.
- `exec --tty` obeys Ctrl-S in a pipe, and a shell that reads such a pipe never ends.
- `evict` may be refused for good if a pair's older node dies within two epochs of the last eviction.
- `evict --state` does not find a survivor at an address that the folder never saved. `--cluster` names it.
