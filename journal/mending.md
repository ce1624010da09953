# Mending stripes in place

**The problem.** A loss moved 27 times what the lost node was home to. With stripes of *w* slabs and two parities, a failover read *w* − 1 slabs to rebuild each lost one. It then made every stripe that had
lost a part anew, and read all of its slabs twice. That is 3*w* + 3 in all, or 4 TB at full size.

## Options

Reads for each lost slab, by arithmetic, on ten servers with stripes of 8+2.

| Option | Reads | |
|---|---|---|
| Keep the spare parity, and fill the other on a free node | 2*w* + 1 | [Built earlier](rebuild.md#keeping-the-spare-parity). Ten servers have no free node, and the bar would need stripes of 5+2. |
| A free node reads the stripe and its XOR, and becomes the slab's home | *w* + 2 | Not built. It needs a free node too. A parity has no staged version to answer with, and the new home would not know which rows are blank. |
| Take the lost slab out of both parities where they lie | 12.5 | Not built. A row that has lost its slab no longer protects it, so the log would need new states for a second loss. |
| **Share reads, and copy the spare parity** | 12 | Built. The log, the gate and the redo log see only what they saw before: new, unseeded stripes beside degraded ones. |

## What was built

A failover keeps each surviving holder. The lost slab lands on the holder of its XOR, as before, and so has to leave the stripe. A stripe that has lost a holder and has no free node gives up one slab, whose home takes
that parity. The slabs that leave are *orphans*, and get stripes of their own.

| Change | What it saves on ten servers, by arithmetic |
|---|---|
| An answer goes into every new parity on its reader that wants it. The heir's rebuild reads just the slabs of its new XOR. | 7 of the 27 |
| A new parity begins as a copy of the spare one on the same node, and reads only the slabs in which they differ. | 7.5 |
| A slab that leaves makes a *gap*, so the others keep their coefficients. Without gaps, the last slab would move and be read too. | 0.75 of those |
| An orphan is seated in a stripe whose holder reads it anyway. | 0.55 |

A second parity on disk is copied by *forking* its logs, which share their blocks until each is compacted. So a first loss still reads no disk. A fork takes no lock that is held across a read, since a hung disk would then keep the view from
ever becoming whole.

Fresh stripes are still made if mended ones would leave the fullest node much less room, and beside a hub.

## Figures

`cargo test -p spanvm-membership --test mending -- --nocapture` counts the slabs that are read in the view after a loss, for the worst of ten victims. The column for fresh stripes is 3*w* + 3, or 2*w* with one parity.

| Nodes | Stripes | Fresh | Mended | Guest memory and XOR on a node, GiB |
|---|---|---|---|---|
| 10 | 8+2 | 27 | **12.0** | 172.8, which fits the servers' 174 |
| 10 | 7+2 | 24 | 10.4 | 175.5, which does not |
| 10 | 5+2 | 18 | 8.7 | 184.3 |
| 10 | 9+1 | 18 | 10.0 | 170.7 |
| 10 | 1+2 | 6 | 3.0 | |
| 64 | 9+2 | 30 | 12.9 | 25.0 |

**So stripes stay as wide as they were.** One slab less would save an eighth, and would have the ten servers spill from the start.

`spanvm plan` has the busiest of ten links carry 212 GiB, where it was 469, and the busiest of 64 carry 19 GiB for 52. With one parity, output waits for that repair, which falls from 113 to 60 s at 25 Gbit/s.
`spanvm-bench scale --part full-size --linux-cpus 40 --linux-gib 12 --ballast-gib 4`, in one run on ten cores, had a `repair_bytes_vs_lost` of 11.5, a pause of 2.0 s, and all parity back after 6.3 s. The full size was not run.
On twelve real nodes with stripes of 9+2, beside a running fill, 5.4 GiB were read for 415 MiB that were rebuilt, which is 13.4.

## What failed

- **A parity that had been copied kept the terms of its copy.** The next rebuild from it passed rows over, which an assertion found in every test.
- **Taking the mended stripes apart at a join.** All orphans go to the new node, so no two can share a stripe, and each needs partners. Stripes that are made during a move are uneven, and a second move followed anyway.
  With a hub that cost two more views, so nothing is mended there.

## What is left

- A join could put the orphans back into the gaps, for three reads each. On a tight cluster it makes all stripes anew, once or twice.
- On ten nodes the two holders of a stripe are nearly always the same pair, so under half of the orphans find a seat with their reader. Varied pairs would give 11.4.
- The repair shares its links with the guest. A vCPU that stays stalled halves its time.

## How it is checked

`protection/tests/repair.rs` takes the stores through five of membership's failovers, at any step of a repair, and compares pages and parities with a list of the writes. It catches three planted bugs. The simulator's suites for two losses
and for power cuts run on mended stripes, and 1,020 new seeds of eight kinds passed.
