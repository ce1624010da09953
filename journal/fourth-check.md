# The fourth outside check

Since the [third check](third-check.md), spanvm has gained packing, credit, riding and a respite after each loss. A fourth separate review, made without
sight of the hypervisor's code, listed the promises afresh and checked `1042b75`, and then more briefly `f111857`, which has the last fixes.
Each cluster was on loopback, on one of three 8-core machines. No limit was changed, and no seed ran twice.

**No answer was wrong, and no line was lost or repeated. With default settings no pause reached five seconds. With gathering forbidden, two did.**

## `spanvm-verify`

| Commit | Seeds | Runs | Faults | Failed | Worst pause |
|---|---|---|---|---|---|
| `1042b75` | 41650100, 41650201, 41650202 | 129 | 528 | 0 | 2.93 s |
| `1042b75`, `--spread` | 41650101, 41650200, 41650203 | 129 | 528 | **5** | **9.34 s** |
| `f111857` | 41650210 | 44 | 180 | 0 | 2.33 s |
| `f111857`, `hot-litmus` alone | 41650220 to 41650230 | 11 | 44 | 0 | 2.02 s |

Two more passes were stopped after six runs between them, none failed, to make way for `f111857`. That commit had no pass with `--spread`.

- **`linux` paused for 9.34 s on slow links (41650200), and for 5.54 s after a loss on slow links (41650203).** In the first no node was lost and epochs went on
  committing: the guest crawled. [usage.md](../docs/usage.md) warns of this under `SPANVM_NO_GATHER`. It is not fixed.
- **`litmus` failed `Reach` in all three spread passes.** It had to reach writes on credit, which no spread run of it did. The test was wrong, and `296f316` mends it.

## Soaks

In each, one guest with 20 vCPUs on ten capped nodes (`SPANVM_CORES=3`) ran jobs in a loop, on 400 kb of genome. It tried to print a numbered line ten times a second,
each with a random word of the line before, and echoed numbered input. A node was killed, or stopped until it was dropped. It was then replaced or woken, in half of the cases before
protection was back. The next fault came 1 to 14 s after the cluster was whole. *Pause* is the time from a fault until input that was sent after it came back.

| Commit, seed | Guest, node | Jobs | Minutes | Faults (on the hub) | Answers | Median pause | Worst pause | Longest silence |
|---|---|---|---|---|---|---|---|---|
| `1042b75`, 41650401 | 1G, 160M | counter, idba, abyss, minia | 47 | 179 (56) | 97 | 1.76 s | 2.16 s | 2.93 s |
| `1042b75`, 41650402 | 448M, 88M | counter, idba | 17 | 80 (46) | 143 | 1.91 s | 3.09 s | 3.55 s |
| `f111857`, 41650403 | 1G, 160M | all four | 10 | 40 (22) | 20 | 1.88 s | 3.18 s | 3.90 s |

Every census equalled a separate count on the host. Every assembly passed `spanvm-bench check`, and had exactly the 31-mers of an undisturbed run. The first soak
never killed two of its nodes, to watch their memory. One of them was nearly always the hub, so only the other soaks killed hubs outright.

- **A node's memory grew.** One that was never struck rose from 192 to 250 MiB resident in 36 minutes, and stayed there for the last 11. That is too short to tell a leak from
  fragmentation. The hub (about 260 MiB) and the client (12 MiB) showed no trend.
- **Nodes other than the hub were typically 33 to 62 MiB beyond a budget of 160, and at worst 246.** Some stayed above 310 MiB for minutes while they held under 80 MiB of frames, probably after standing in for the hub.
  That is well within what `spanvm plan` allows, but far from the 30 that [scale.md](../docs/scale.md#beside-the-budget) reports of the benchmark.
- **`status` said `frozen` when only one node had been stopped,** in 3 of 931 samples of the first soak, each about 1.6 s after the fault. The documents promise `recovering`. The guest went on as usual.
- With no fault at all, the counter's guest was once silent for 3.08 s.

## The promises

| Promise | These records |
|---|---|
| x86-TSO; each interrupt once, at the right vCPU, in order; no mapping outlives its shootdown | Held, with at most 32 vCPUs. |
| Never two writers | Held, by the nodes' own audit logs. |
| A freeze on a partition or a second loss, and no harm after it | Held. |
| Output, confirmed disk writes and connections survive any one node; input is seen once; time never runs back | Held. |
| A pause of at most 5 s | Held, unless gathering is forbidden and links are slow. |
| No write is dropped, and an untouched assembler gives the right contigs | Held, in 260 answers through 299 faults, nearly all on a gathered guest. |
| Nodes rejoin, `add-node` works, protection returns, and every rollback is reported | Held. The soaks' clusters were whole within 21 s. |
| A drain is safe, `attach` goes on from the next byte, and the disk outlives two losses and a full disk | Held. |
| COMMAND's exit status and `--out` come back, and no node outlives the run | Held. |
| `status` says `recovering` for one silent node | Broken, for moments. |
| A node keeps within `spanvm plan`'s memory | Held for 47 minutes. Days cannot be judged. |
| 384 vCPUs, 1.5 TB, hundreds of nodes, 20 GB dirty, a page that 128 vCPUs fight for | Cannot be judged. |
| Separate servers, skewed clocks, syncing before a real power cut, a drain that undoes no work, a spread assembly | Cannot be judged. |
| Refusing strangers, systemd, Slurm, the watching commands, speed | Not tried. Nor were the planted bugs or the simulator. |

## Changes to the tests, read in the same review

- `296f316`, which reuses the proxies' threads and has `litmus` gather, is as strict as before.
- `aebc479` was not. It took 15 of 20 kinds of fault from `hot-litmus`, and kept `linux` out of `--spread`. `f111857` undid both.
- `f111857` is as strict. `hot-litmus` has its old faults and limit, and teams that are done now play on. Only waiting at a barrier for a slow pair no longer counts as a pause.
