# The fifteenth check

## Separate reviews

| What was tried | Minutes | New bugs | Regressions among them |
|---|---|---|---|
| The clients' record under 279 faults. It had no wrong byte or lost write, and reached about 75 promises. | 50 | 3 | |
| Partitions and `evict` on 2 to 12 nodes, and 70 to 128 nodes. One find lost a guest. | 50 | 3 | |
| Six real assemblers from an installed copy, against native answers | 50 | 1 | |
| Upgrades from a5f9634 and f15e914 | 50 | 8 | |
| The fixes to containers | 10 | 8 | 6 |
| The fixes to pipes and signals | 13 | 10 | 7 |
| The fixes to pairs and room. One find lost a guest. | 20 | 4 | 1 |

A review of the changed tests found the earlier changes as strict as what they replaced, but for [`open-when-starved`](bugs/starved-cores.md), which stays.
Of its seven other objections, these stay: `returning-third-stops-the-guest` no longer has full folders, `stdout-on-two-nodes` allows 60 s for `evict` and a new node, and the simulator's operator gives a pair a node along with room.
A second review found three scripts of unread output eased when that fix was undone. The first of them is kept as `hangup-leaves-a-gap`, an expected failure.
Three more cover a little less than they first did: `unread-output-deafens-attach`, `mount-on-run-spoils-the-results`, and a test of a stdin with no record in `stored.rs`.

No review has tried the fixes that followed the last three rows, those to upgrades, `evict` and `drain`, a stuck parity, or a pair's loss while a third node joins.
The review of pairs did not reach a second eviction, SIGTERM on small folders, long repairs or the notes of a snapshot.

## The main job

`spanvm-bench assemble --figure crash --runs 1 --seed 46901`, on ten protected nodes of which one is killed midway. Every answer passed its check. All ran before the fixes to pairs.

| Job | Shape | Checked against |
|---|---|---|
| idba | The whole genome, with the nodes sharing eight cores | QEMU |
| minia, the counter | `--short`, sharing four cores | QEMU |
| abyss | The whole genome, with three cores for each node, and `--only spanvm --guest-mib 896` | The genome |

On eight shared cores abyss had not finished after 15 minutes, and was given up. It had been gathered and grouped 43 times each. That was not compared with f15e914.

In turn on a quiet machine of 32 cores:

| abyss, in seconds | f15e914 | ed9c825c |
|---|---|---|
| With no fault | 67.8, 72.8, 80.1 | 76.9, 69.2, 88.0 |
| With the kill | 66.6, 79.3, 95.7 | 82.7, 83.5, 86.2 |

The medians are 5 to 6% apart, and the ranges overlap.

## The outside check

All scenarios ran on 79f2a780 with seed 718305, on four cores each, beside other tests on the machine's other eight. Of the promises, 154 held through 326 faults, and 12 broke. None of those is about a wrong answer or a lost write, and P4 now holds.

| Broken | How |
|---|---|
| P20, P21, P23, P24 | [A node that stayed silent, and a hung worker that went unnoticed](bugs/node-stays-silent-after-a-stop.md). |
| P93 | `status` took 8 s. That came from [a fix](bugs/suspended-guest-called-frozen.md), and is mended. |
| P94, P140 | A disk that hangs or fills under spilled pages, for up to 18 s. |
| P8, P11, P12, P13, P20, P153 | Waits of 5.2 to 9.0 s. |

## The whole of CI

A first run stopped at a fuzz target that no longer compiled. The second passed all but three scripts, and so did not reach the demo, which passed by itself.
Two had races in their set-up: `cp-mixes-two-versions`, whose job can miss the reading, and `image-size-fills-the-host`, which copied another build's scratch folder. Their changes have had no review.
The third is [a bug that is open again](bugs/slow-parity-disk-costs-its-node.md#the-first-fix-was-not-enough).

## Old suspicions

- **abyss's 124 other 31-mers on *E. coli*** are its own. Three runs under QEMU with the same reads each gave 99.93% and 124, as does the native program. Counts were compared, and not sets. idba under QEMU gives 99.12% and none, and was not run again on spanvm.
- **`engine` and `failover`** were fuzzed for 20 minutes each, with two parities, chunks and lending among their settings, and no sanitizer. They took 434,083 and 127,470 inputs, and found nothing. Their guest has no program, so a message of a loan or a chunk is reached only by damage to another.
- **Chunks** had [one real flaw](bugs/readers-keep-a-recalled-page.md). The models that they lack were not built.
- **The ledger's remaining assertions** in a failover follow from `can_evict`, which the same command checks first. That is from reading.

## Leads

- 128 nodes on four cores stayed frozen for 55 s after two losses. `Claim::of` works out every load once for each node on a file system.
- A drain waited over 50 s while joiners queued.
- With one link cut, `status` suggests an `evict` that waits for ever.
- A five-node guest of 0.1.0 keeps one parity after `resume`.
- umoci refuses two odd layers that f15e914 opened: a hard link to itself, and a folder with no entry over a lower file.
- Opening a shared folder of 20,000 files takes 15 ms, and took 0.8.

These come from reading the last fixes, and each could end with status 0:
- In a guest that f15e914 suspended, `exec` in a `while read` loop swallows the list, as it did then.
- After an upgrade, one untouched file vouches for a whole share, even if a mount below it is missing.
- `cp` passes over a container's mount that it cannot adopt, if that lies below the path or the path is relative.
