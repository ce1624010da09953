# One node against QEMU

`spanvm-bench cpu`, at commit 235d546, on an otherwise idle virtual machine with 32 AMD EPYC cores, against QEMU 7.2. Seconds are medians, with the
worst run in brackets. "Native" is Debian 12's x86-64 build of each assembler; the guest's are Debian 13's.

| Job | vCPUs | runs | QEMU | spanvm | speedup | native | spanvm over native |
|---|---|---|---|---|---|---|---|
| boot | 1 | 3 | 1.39 (1.39) | 0.57 (0.58) | 2.43 | | |
| idba, 400 kb | 1 | 3 | 53.9 (60.1) | 30.5 (31.1) | **1.77** | 16.1 (16.7) | 1.9 |
| abyss, 400 kb | 1 | 3 | 93.4 (97.5) | 35.4 (35.8) | 2.64 | 9.4 (9.7) | 3.7 |
| minia, 400 kb | 1 | 3 | 51.2 (51.7) | 19.3 (19.4) | 2.65 | 5.5 (5.7) | 3.5 |
| boot | 20 | 3 | 2.01 (2.04) | 0.73 (0.81) | 2.76 | | |
| idba | 20 | 3 | 50.0 (50.3) | 22.5 (23.4) | 2.22 | 10.5 (10.9) | 2.1 |
| abyss | 20 | **2** | 40.5 (43.3) | 14.6 (14.7) | 2.76 | 3.4 (3.6) | 4.3 |
| minia | 20 | **2** | 90.4 (92.9) | 20.5 (21.4) | 4.42 | 9.0 (9.6) | 2.3 |

| Figure | Measured | Bar | Goal |
|---|---|---|---|
| `speedup_vs_qemu` | 2.6 | 2: met | 4: **missed** |
| `worst_speedup_vs_qemu` | 1.77; 1.71 in the worst single round | 1.2: met | 2: **missed** |

**Where this falls short of the benchmark as defined,** which takes over half an hour. We had fifteen minutes, and ran it in parts.

- The nine rounds of assemblers on one vCPU ran side by side, each with a seed of its own. Within a round the machines still took turns.
- Our time limit ended abyss and minia on 20 vCPUs during QEMU's third run. Their contigs were checked against the genome, but the comparison with
  QEMU's contigs comes after the last round, and was not reached. Every other assembly passed both checks.
- The two figures were worked out by hand from the parts.
- The translator has changed since: that commit had a flaw in its conditional moves that slowed abyss.

**The clock.** QEMU and spanvm each had a `job_seconds`, but they ended at different events. Here the same script runs on every machine and prints a
line before and after the assembler, and one watcher on the host notes when each line reaches a file. A boot lasts from the launch to the first line,
so spanvm's includes starting a node and copying the disk to it. Both guests have 2 GiB.

## What is not instruction execution

Measured with `perf` on a busy machine, so the times are rough.

| Cost | Seen | Done |
|---|---|---|
| The TLS library gathering its own entropy | about 50 ms in the client, and again in the node | It seeds from the kernel (`.cargo/config.toml`). |
| Importing the 67 MB disk | 0.2 to 1 s; in the client, more page faults from fresh buffers than reading | One buffer is kept, and an extent is allocated once. |
| The console | a message to the client for nearly every byte: the boot log took 62 ms on 1 vCPU, and 100 ms on 20 | Bytes gather for 0.5 ms: 52 and 77 ms. |
| The last two together | running `true` took 0.74 s on 1 vCPU, and 1.20 s on 20 (medians of 7) | 0.59 s and 0.99 s. |
| First touch of the host's memory | up to half of a boot. 256 MiB took 0.014 s if it had just been freed, and 1.1 to 1.3 s if not | The pool now touches RAM ahead of need. |
| Idle workers polling | about a quarter of the CPU time of minia on 20 vCPUs | Nothing: see below. |

We take the first touch to be our virtual machine handing free memory back to its host. It favours whichever emulator runs just after the other, which
here is spanvm; in the boots, QEMU mostly ran just after spanvm too.

**A wrong guess:** that idle workers slow the busy ones by fighting over the gate. Minia on 30 kb and 20 vCPUs, three runs each, took 7.3 to 8.9 s as it was,
8.0 to 9.5 s with all but two idle workers spinning on a counter instead, and 8.1 to 8.4 s with all but three asleep. Neither was kept. Minia's time there
is mostly on one or two vCPUs. The shared count of instructions never showed in a profile.

**Left to try.**

- Syncing the imported disk takes 35 to 45 ms, and could overlap with writing it. A local node need not get the disk through TLS at all.
- Every UART access schedules the devices as a task. The boot log still costs about a tenth of a boot.
- Finding a page's frame after a TLB miss, under its shard's lock, is about 3% of abyss on 20 vCPUs.
- Each target of a remote fence takes the node's one lock of fences to acknowledge it, which shows in minia's threaded phase.

## Again, at commit 5476ad1

On a shared machine of the same kind, three rounds each, with the jobs on one vCPU side by side. Medians, with spanvm's worst run in brackets.

| Job | 1 vCPU: QEMU | spanvm | speedup | 20 vCPUs: QEMU | spanvm | speedup |
|---|---|---|---|---|---|---|
| boot | 2.44 | 0.63 (0.79) | 3.88 | 2.38 | 0.91 (1.00) | 2.62 |
| idba | 52.2 | 32.7 (43.3) | **1.60** | 63.0 | 26.7 (26.9) | 2.36 |
| abyss | 85.4 | 36.4 (37.4) | 2.35 | 46.9 | 15.2 (15.4) | 3.09 |
| minia | 56.8 | 19.9 (20.2) | 2.86 | 109.4 | 30.1 (32.7) | 3.64 |

The geometric mean is 2.7. idba's worst round on one vCPU was 1.18, under the bar. Other work overlapped some rounds.

**One answer was left open.** On 20 vCPUs (`--job minia --cpus 20 --seed 103979679`), a minia run was 62 31-mers from the nearest of seven QEMU runs, which
differed among themselves by 49 at most. The benchmark was stopped before its verdict.

## That answer: minia's own variation

We ran minia with 20 threads on those reads 71 times, and compared *which* 31-mers each run had. All 71 share 1,621,001. The other 341 form four forks, and
every run has exactly one arm of each fork, whole. Both arms are in the genome, and each of their 31-mers is in 11 to 30 reads. They look like copies of a repeat, of which
minia keeps whichever a thread reaches first; we did not read its source to confirm that.

| Fork, in 31-mers | native x86-64, 40 runs on 1 to 14 cores | QEMU, 13 | translated, 14 | `--interpret`, 4 |
|---|---|---|---|---|
| 59 or 59 | 29 : 11 | 8 : 5 | 11 : 3 | 2 : 2 |
| 59 or 53 | 24 : 16 | 13 : 0 | 13 : 1 | 3 : 1 |
| **31 or 31** | 13 : 27 | 13 : 0 | 13 : 1 | 4 : 0 |
| **24 or 25** | 31 : 9 | 13 : 0 | 13 : 1 | 3 : 1 |

The native runs took all eight arms, in 14 of the 16 combinations. No run on spanvm had a 31-mer that no native run had, or lacked one that all had. All 31 emulated
runs counted the same 1,626,533 solid 31-mers. The 49 between the QEMU runs is the size of the last fork, and the 62 is that of the third, whose rare arm on the emulators is the
*usual* one natively. One of our translated runs was again 62 from QEMU, by just that fork. So it was not the translator. The first run's contigs were not kept, so for that
very run this is an inference from the two sizes.

spanvm had 20 vCPUs on an 8-core machine. So had QEMU once, which took 798 s on the loaded machine; its other twelve runs had 7 vCPUs for the 20 threads.

**What this says of the rule.** The rule is unchanged, and it can call a right answer wrong more often than `judging-an-assembly.md` estimated, since that drew both sides from
the same machine. These 13 QEMU runs varied in one fork only, so they allow 118. One translated run of the 14 took two rare arms, is 161 away, and would fail. So would
12 of the 40 native runs. If minia fails the benchmark, compare the 31-mers with those of native runs before blaming or excusing the machine.
