# The third outside check

> **Later.** [pause.md](pause.md) has the causes of the counter's pause and of both failures.

> **Later.** The examples that gave 184G now leave the room that a node needs.

Since the [second check](second-check.md), spanvm has gained the hub, write-backs, prefetching, scouts, visits, turns, undo by the byte and new
rules for gathering. A third separate review, made without sight of the hypervisor's code, listed the promises afresh and repeated the check on
commit `efc6e57`, with new seeds.

It ran on ten separate 8-core machines that did nothing else. Each cluster was on one machine, with its links on loopback. No limit was changed,
and no seed ran twice on one commit.

**No wrong answer was seen, and no finished job lost or repeated a line. One guest was silent for more than five seconds, and one job did not finish:** see
[what failed](#what-failed).

## The promises

| Promise | From | Held by |
|---|---|---|
| x86-TSO, through transfers and failover | Requirements | `Tso`, `Guest` |
| Each interrupt once, at the right vCPU, in order; no mapping outlives its shootdown | Requirements | `Guest`, `Liveness` |
| What the guest has shown survives any one node | Requirements | `Output`, `Durability`, the runs below |
| Never two writers; a freeze on a partition or a second loss | Requirements | `OneWriter`, `Freeze` |
| A pause of at most 5 s, and no dropped write | Requirements | `Pause`, `Guest`, the runs below |
| An untouched assembler gives the right contigs | Requirements | Under faults, not `spanvm-verify`: the runs below |
| Input is seen once, time never runs back, connections live on, a new client goes on from the next byte | Usage | `Input`, `Time`, `Connection`, `Output` |
| The disk outlives two losses, a power cut and a full disk | Usage | `Durability` |
| Nodes rejoin, protection returns, a drain is safe, and every rollback is reported | Operating | `Liveness`, `Membership`, `Reporting` |
| `add-node` replaces a lost node | Usage | The runs below |
| A guest that is partly on disk is protected; `status`, `profile` and the event log do no harm; strangers are refused | Scale, watching, security | Acceptance tests, which this check did not run |
| 384 vCPUs and 1.5 TB, hundreds of nodes, 20 GB dirty, a page that 128 vCPUs fight for | Requirements | Not this check: see [scale.md](../docs/scale.md) and [hot-page.md](hot-page.md) |

## `spanvm-verify`

All 37 scenarios ran eight times, with the seeds 927201, 927206, 927211, 927216, 927221, 927226, 927231 and 927236.

| Runs | Faults | Failed | Worst pause | Lines | Confirmed records | Changes of a right to a page |
|---|---|---|---|---|---|---|
| 296 | 1,232 | 0 | 2.68 s | 4,064,261 | 2,143 | 81,541,883 |

668 faults struck a spread guest, and 564 a gathered one. Every pass reached a hub, evictions, write-backs, prefetches, scouts, visits and turns.

## Real jobs on tight memory

A throwaway script ran the benchmark's four jobs on 400 kb of genome, with 20 vCPUs on 10 nodes. `--node-memory` was an eighth of the guest plus 32M.
Beside the job, the guest tried to print a numbered line ten times a second, each with a random word of the line before, and it echoed numbered input that
was sent as often. Each run had four faults, two of them aimed at the hub: a kill, or a stop for good. A new node was added after each, either
within four seconds or once the guest was protected again. The job was repeated until the last fault was over, and every answer was kept.

*Echo* is the time from a fault until input that was sent after it came back. *Silence* is the longest gap between lines anywhere in the run.

| Job, and guest | Seeds | Faults | Answers | Worst echo | Worst silence | Silence with no fault |
|---|---|---|---|---|---|---|
| k-mer counter, 448M | 927401 to 927407, 927504 to 927507 | 44 | 53 | **4.97 s** | 4.81 s | 2.46 s |
| The same, with `SPANVM_NO_GATHER=1` | 927901 | 4 | 1 | 3.89 s | 3.72 s | not run |
| The same, gathering, on the whole genome | 927610 | 4 | 1 | 2.88 s | 3.43 s | 2.70 s |
| idba, 448M | 927501 to 927503 | 12 | 7 | 2.50 s | 2.95 s | 1.01 s |
| abyss, 1G | 927601, 927602, 927802 | 12 | 3 | 2.38 s | 2.86 s | 1.20 s |
| minia, 1G | 927701, 927801 | 8 | 2 | 2.87 s | 3.77 s | 1.81 s |

In all 21 runs, each line and each piece of input came once and in order, the chain of words was whole, and guest time never ran back. Every census was
that of an undisturbed run, and its two counts were those of a separate count on the host. Every assembly had exactly the 31-mers of an undisturbed run.

**The counter has no slack.** Five of its eleven runs had an echo over 4 s. The client told of a rollback about 1.6 s after the fault in the records that were read. The rest is
probably the shell's wait for its turn and its pages in a guest that thrashes: even with no fault it prints three or four lines a second, not ten.

Shortly before, on `4ef6c24`, one pass of `spanvm-verify` (914100) and seven such runs with 24 faults also passed, with a worst wait of 4.66 s.

## What failed

**A guest that ran out of memory was silent for 10.8 s after its hub was killed** (abyss, seed 910012), and for 16.1 s on `4ef6c24`, where a second
fault fell in the same silence. The guest had 512M by the checker's mistake, and its kernel kills abyss there with or without a fault. Both times the rollback was reported
after 1.6 s, and the cluster was whole and protected after 3 s. In the earlier run 114 epochs committed during the silence, and abyss had one page of its files left when it was killed.
So the likely cause is Linux evicting and rereading its own programs, and no pause of the hypervisor's. That is not proven. With no fault, twelve such
runs were silent for 1.4 to 5.9 s, so the loss did make it longer, and a user would have seen more than five seconds.

**idba did not finish with `SPANVM_NO_GATHER=1`** (seed 927902) in the 400 s that the script allowed after the last fault, so it gave no answer to judge. It was still printing lines, and its worst
echo was 2.66 s. Gathered, it takes 21 s. A like run on `4ef6c24` (910052) was stopped by hand after 224 s. Neither was run without faults, so slowness was not told from a livelock.

Also seen: on the whole genome the counter took 286 s with no fault, on these crowded machines. QEMU took 17 s [elsewhere](judging-an-assembly.md).

## Gaps

Promised, and with no check in `spanvm-verify`:
- An assembly or a census under faults, and Linux under a working set that overflows the hub. The script above is not kept.
- An assembly that stays spread. This check has no answer from one either.
- The required sizes, syncing, skewed clocks on real nodes, separate servers, and that a drain undoes no work.
- That a node keeps within its memory. `docs/operating.md` and `docs/usage.md` give 184G as their example, which `docs/scale.md` says may leave too little.

Checked more weakly than promised:
- The weak spots that the second check found in `Pause`, `Freeze` and `OneWriter` are still there, as `docs/promises.md` says.
- `Pause` is measured under lighter loads than the counter's: 2.68 s at worst, against 4.97 s.
- No scenario is required to reach scouts, though every pass did.
- The planted bugs and the simulator were not run in this check.
