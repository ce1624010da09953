# What the heuristics are worth

## The problem

There are 46 [heuristics](../docs/heuristics.md), many of them tuned on a loaded machine. We expected that at most 22 would beat the noise, and meant to delete the rest.

**That was not achieved: all 46 stay.** We timed 26 of them, most only in groups and on short inputs. Three showed a gain. The other 23 showed none, but on too few runs, or on a load that does not need them.

## How we measured

The code was `f15e914d`, on two virtual machines, A and B, with 32 AMD EPYC cores each. The settings took turns, with seed 1, and every run checked its answer. The tables have every run.

**The hosts were not quiet.** A withheld 160 CPU-seconds in ten minutes, and B withheld 450 in the seven minutes of its speed runs. One setting varied by a third on the main job, and up to eightfold on shootdowns.

| Group | Heuristics |
|---|---|
| Five | `busy-poll-window`, `poll-lease`, `spare-poller`, `affinity`, `doorbell` |
| Polling | The five, `dedicated-poller` and `batching` |
| Kernel | `backoff`, `seniority`, `kernel-first`, `timer-hold` |
| Queues | `load-control`, `quantum`, `worker-queues` |
| Writes | `splitting`, `hurry`, `write-share`, `write-predictor` |
| Others | `boost`, `grouping`, `refetch`, `working-set`, `shed-frames`, `background-work`, `dma-prefetch` |

## The main job and `pooled`

```
spanvm-bench assemble --short --only spanvm --figure vs-qemu --job idba --guest-mib 256
spanvm-bench pooled --short --files 20 --job bwa,build
```

| Seconds, without | idba on A | idba on B | bwa on A (one machine) | build on A (one machine) |
|---|---|---|---|---|
| Nothing | 18.5, 19.6 | 13.9, 13.5, 18.2, 18.5 | 9.8 (1.9) | 25.8 (5.4) |
| Five | | 13.1, 14.5, 18.4, 19.4 | | |
| `dedicated-poller` | | 11.7, 14.7, 18.7 | | |
| `batching` | | 14.4, 12.9, 19.0 | | |
| Polling | 15.8, 15.7 | | 9.0 (1.9) | 21.2 (5.8) |
| Kernel | 17.2, 16.8 | | | |
| Queues | 19.8 | | | |
| Writes | 19.4 | | | |
| Others | 18.7, 19.8 | | 12.3 (2.3) | 24.2 (6.3) |

No group's absence clearly slows the short job. **A wrong guess:** on A, polling seemed to cost a sixth of the time. None of its three parts showed that on B, where the whole group was not run again.

## A lone miss and a lone interrupt

`spanvm-bench fault --figure read,interrupt`, with 15,000 samples on A and 8,000 on B. These are each run's medians, in µs.

| Without | Machine | Read | Interrupt |
|---|---|---|---|
| Nothing | A | 53, 45 | 45, 26 |
| `adaptive-spin` | A | 39, 44 | **173, 155** |
| `busy-poll-window` | A | 57, 35 | 34, 22 |
| `poll-lease` | A | 54, 46 | 35, 42 |
| `spare-poller` | A | 44, 30 | 40, 29 |
| `dedicated-poller` | A | 46 | 40 |
| `batching` | A | 52 | 22 |
| Polling | A | 46, 44 | 34, 41 |
| Nothing | B | 47, 42, 45, 49, 50 | 35, 35, 29, 33, 26 |
| `poll-lease` | B | 50, 55, 52, 40, 44 | **42, 52, 46, 39, 45** |
| Five | B | 47, 40, 47, 46, 43 | 36, 35, 40, 36, 39 |

`scaling_efficiency` over 2 s on B was 0.24, 0.76, 0.74, 0.35 and 0.55, and without the five 0.73, 0.52, 0.76 and 0.23. That is too noisy to judge `spare-poller`, which was made for it.

## Shootdowns

`spanvm-bench shootdown --spread --figure loaded --seconds 2`. These are each run's medians under load. The 99th percentiles overlapped for every setting.

| Without | By SBI on A, µs | By interrupts on B, ms |
|---|---|---|
| Nothing | 240, 243, 194, 250 | 149, 79, 45, 85, 31 |
| `dedicated-poller` | **371, 342, 323, 387** | |
| `affinity` | 230, 246, 403, 266 | 131, 63, 108, 35 |
| `doorbell` | 262, 250, 294, 294 | |
| `spare-poller` and `poll-lease` | 184, 240, 250 | |
| `batching` | 224, 205, 259 | |
| `background-work` | 234, 174, 240 | |
| Five | | 134, 67, 51, 35, 16 |

`doorbell` may gain a little by SBI, where the ranges only touch. The second column mostly measures the host, since [a quiet one](shootdowns.md) took 5 ms.

## The fault tests

Each ran once on B. The 37 scripts of `tests/defects/stalls` and `hangs` that are not expected failures passed both ways, while the host was quiet.

| Longest wait, s | All on | Without the five |
|---|---|---|
| `devices-move-to-a-hung-disk` | 3.3 | 3.1 |
| `disk-fills-behind-held-output` | 3.1 | 2.7 |
| `disk-fills-in-a-long-repair` | 2.0 | 2.2 |
| `disk-hangs-during-a-failover` | 3.6 | 3.5 |
| `drain-of-leader-delays-failover` | 1.7 | 1.7 |
| `eleven-nodes-fail-over-late` | 2.8 | 2.6 |
| `hot-page-starves-a-vcpu` | 2.2 | 2.4 |
| `long-lived-nodes-fail-over-late` | 1.9 | 1.9 |
| `loss-beside-a-hung-disk` | 3.1 | 2.9 |
| `spare-parity-on-slow-links` | 4.0 | 2.7 |
| `stall-on-slow-links` | 3.3 | 3.6 |
| `writes-wait-behind-a-fill` | 2.2 | 2.2 |

Without the five, `spanvm-verify --seed 1` passed all 93 runs, with a worst pause of 4.53 s. **There is nothing to compare that with.** The pass with all on was stopped after 264 s for lack of time, and the host withheld
525 CPU-seconds during it. `thrashing-lines` and `chunk-upsets` had failed by then, and perhaps others. Their output was not kept, so we do not know that the host was the cause.

## The choice

A deletion had to leave the fault tests no less margin. A pause of 4.53 s against a limit of 5, with no comparison, does not show that. So nothing was deleted.

| Verdict | Heuristics |
|---|---|
| Beats the noise | `adaptive-spin`, `dedicated-poller`, and on B `poll-lease` |
| No clear gain on its own benchmark, so the first to try again | `affinity`, `doorbell`, `spare-poller` |
| No gain seen, but not tried on the busy host for which it was made | `busy-poll-window` |
| No gain seen, with few runs and no fault test | `batching`, and the 18 in Kernel, Queues, Writes and Others |
| Not timed | `stride-prefetch`, `runahead`, `deep-runahead`, `sweep`, `remote-runahead`, `dirty-limit`, `delegation`, `time-slicing`, `pin-hold`, `spin-detection`, `gathering`, `credit`, `compression`, `leases`, `shared-tlbs`, `keepalives`, `recovery-grace`, `hub`, `host-load`, `throttling` |

No whole genome was run, nor `hot-page`, `io`, `storm` or `scale`.

[Lending](lending.md) stays too. It lost to steering for ordinary programs, but it is the default after a stall, and the scripts for slow links rest on it.
