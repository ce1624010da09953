# The second outside check

> **Later.** `spanvm plan` now exists, and there has been a [third check](third-check.md).

The [first outside check](outside-checks.md) passed before the translator became the default and was tuned. A second separate review,
made without sight of the hypervisor's code, listed the promises afresh, held them against
[its README](../crates/checks/verify/README.md) and the checker's source, and repeated the check on commit `5476ad1` with new seeds.

It ran on nine separate 8-core machines that did nothing else. Each cluster was on one machine, with its links on loopback.
No run of `spanvm-verify` or `spanvm-sim` was repeated, and no limit was changed.

## Results

| What | Seeds | Runs | Faults | Failed | Worst pause |
|---|---|---|---|---|---|
| All 25 scenarios, five times | 731400, 731417, 731434, 731451, 731468 | 125 | 530 | 0 | 2.86 s, after a kill |
| The 19 toy scenarios, with `SPANVM_NO_GATHER=1` | 731485 | 19 | 78 | 0 | 2.18 s |
| `spanvm-sim` | 47,000,000 to 47,099,999 | 100,000 | 348,789 | 0 | |

The 144 real runs judged 474,380 lines, 2,423 confirmed records and 65,309,647 changes of a right to a page.

All 15 planted bugs were caught, 14 of them with the first seed, 731502:

| Check | Caught |
|---|---|
| `Guest` | `skipped-invalidation`, `stale-tlb-entry`, the four interrupt bugs, `dropped-delta`, `dropped-disk-write` |
| `OneWriter` | `two-writers`, `accepted-old-view` |
| `Output` | `skipped-undo`; `early-output` with the second of the four seeds that it is allowed (the first failed `Input` only) |
| `Time`, `Pause`, `Freeze` | `rewound-clock`, `slow-failover`, `no-freeze` |

## Larger guests

No scenario has more than 10 vCPUs. So a throwaway script ran four larger toy guests with sealed lines, killed one node, stopped another,
and added one. A pause runs from the fault until every vCPU has released new work. Every seal and every verdict was right.

| Guest | Kill | Silent stop | Longest later wait for every vCPU |
|---|---|---|---|
| `counter`, 128 vCPUs on 8 nodes | 2.20 s | 1.87 s | 0.30 s |
| `shootdown`, 384 vCPUs on 10 nodes | 4.35 s | 4.13 s | 3.01 s |
| `interrupts`, 128 vCPUs on 64 nodes | 2.67 s | 3.54 s | 1.57 s |
| `memory`, 10 vCPUs on 5 nodes, 2.5 GiB resident in the victim | 1.99 s | 1.79 s | **5.58 s** |

The shootdown has little slack, though on 8 cores it takes 2 to 3 s to hear from 384 vCPUs with no fault at all.

**The last row is over five seconds,** during a rebuild (5.52 s) and a join (5.58 s). To see why, the same seed ran twice more with every
line timed, and once with no fault. The waits reached 8.57 s, but the guest as a whole was never silent for more than 0.37 s in them, and
with no fault they reached 4.07 s. A vCPU prints nothing while it waits for the others to finish their 400 MiB, so the likely cause is
that wait, stretched by a guest that is slower while it rebuilds. That is not proven: from outside, a waiting vCPU looks like a stalled one.
A workload with much memory and no barriers would settle it.

## Gaps

Promised, and not checked:
- The required sizes: 1.5 TB, hundreds of nodes, 20 GB dirty, and how often a hot page moves. The table above is one run each, and falls short of them.
- `spanvm plan` was intended, and does not exist.
- Syncing, skewed host clocks on real nodes, and that a drain undoes no work, as `docs/promises.md` says.

Checked more weakly than promised:
- `Pause` ends when every vCPU has worked once. A later stall, or a slow return from a freeze, passes if it is under 40 s.
- `Freeze` does not judge a second fault during recovery, only two at once. Nor does it judge a node whose links are all cut one way, which
  must freeze the guest. It sees output, not whether vCPUs stop.
- `OneWriter` believes the nodes' own logs, stops reading at a line that it cannot parse, and passes on empty logs. They were not empty here.
- `Reporting` takes any notice from the client for the report of a rollback.
- A device interrupt that comes twice would pass.
- Under faults, `litmus` runs only with its threads far apart and its variables on different homes, and `code` does not run at all.
- No planted bug is meant for `Input`, `Connection`, `Membership` or `Reporting`, and `Tso` and `Durability` share theirs with other checks.
  The judges' own tests show that they bite on made-up histories.

Corrected in the documents:
- The README said that any partition freezes the guest. One node that is cut off is survived.
- It said that the disk outlives two nodes. It does only if one of the two replicas can still be read.
- `docs/promises.md` claimed more than is checked for device interrupts, reports and drains. Its list of what is not checked now has the main gaps above.
