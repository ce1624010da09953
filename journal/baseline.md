# The baseline

> **Later.** These figures are for one early commit. [docs/performance.md](../docs/performance.md) has the present ones.

The first version that runs the main job on many nodes is commit `1a7fa673fc273aa1db4a8e801508e3aa4b68cf01`. Later versions are measured
against it. It is far from the bar of three times QEMU's time, and **only one of the three assemblers finished** in the time that we had.

These are **single runs on the short input** (400 kb), so they are no medians, and the bars, which are for the whole genome, do not apply to them.

```
spanvm-bench assemble --short --no-protect --figure vs-qemu --runs 1 --job JOB --json
```

That is 10 nodes, 20 vCPUs and 3 cores a node, against QEMU 7.2.22. The machine was a virtual one with 32 AMD EPYC cores, which ran nothing
else. Its host had other tenants: the cores waited for it for up to 8% of the CPU time that they used. Each command was stopped after 870 s,
its two QEMU runs and the boot included.

| Job | seconds | QEMU's | ratio | misses per million instructions | answer | seed |
|---|---|---|---|---|---|---|
| minia | 706.7 | 69.1 | 10.2 | 1,238 | right: 99.91% of the genome, and the same 31-mers as a QEMU run | 4029945800 |
| k-mer counter | 96.8 | 3.5 | 27.4 | 10,708 | exact | 3646829620 |
| abyss | **not finished**, over 772 | 18.4 | over 41 | unknown | none | 3881839870 |
| idba | **not finished**, over 783 | 14.9 | over 52 | unknown | none | 1010522312 |
| abyss, protected | **not finished**, over 278 | 19.8 | over 14 | unknown | none | 2817137647 |
| minia, protected | not run | | | | | |

The hour that we had ran out, so protected abyss was stopped after 372 s, and protected minia never started. "Over" is a floor: the lines that
the guest had printed, at ten a second at most. They show that the guest was alive, not that the assembler was getting on. idba had read its
input and printed `kmer 31`; abyss's output goes to a file in the guest. We cannot say whether either would have finished.

| Job, in MiB | job's peak on QEMU | guest RAM | `--node-memory` | each node's peak resident size |
|---|---|---|---|---|
| minia | 586 | 768 | 128 | 150, 140, 139, 138, 138, 136, 138, 124, 136, 137 |
| k-mer counter | 76 | 256 | 64 | 84, 45, 38, 52, 40, 42, 54, 38, 38, 57 |
| abyss, until stopped | 683 | 896 | 144 | 153, 127, 120, 107, 101, 131, 148, 135, 117, 121 |
| idba, until stopped | 154 | 256 | 64 | 79, 76, 61, 55, 58, 62, 53, 51, 49, 72 |
| abyss, protected, until stopped | 682 | 896 | 144 | 176, 151, 139, 137, 115, 126, 120, 148, 135, 141 |

Every job is larger than a node's cap. The cap is on what a node holds for the guest, and whole processes were up to 32 MiB above it.

**The kernel's log** had no oops, lockup or RCU stall in any of the five runs. The benchmark checks that itself, and we searched the logs of the
stopped runs. Each of those three had one `hrtimer: interrupt took …` line, of 28 to 36 ms.

**A wrong guess.** We expected minutes for each job, and that only idba might overrun.

**Not measured:** the whole genome, any finished assembly with protection on, one node, a crash, and 50 µs added to every round trip, which this
commit could not do.

## The jobs do finish

Given longer, all three assemblers finished on the short input with right contigs (99.65%, 99.92% and 99.93% of the genome's 31-mers, and no others), and
with no oops, lockup or stall in the kernel's log. These are single runs of commits from just before the baseline, each on a virtual machine with only
8 cores, so they show that the answer is right and are no yardstick. Every job is larger than a node's cap.

| Seconds (millions of misses) | idba | abyss | minia | k-mer counter |
|---|---|---|---|---|
| 1 node, 4 vCPUs | 29 | 44 | 28 | |
| 4 nodes, 4 vCPUs, unprotected | 924 (79) | 694 (68) | 126 (9) | |
| 10 nodes, 10 vCPUs, unprotected | 1,571 (134) | 1,117 (94) | 231 (17) | |
| 10 nodes, 10 vCPUs, protected, and each node in turn killed or stopped | 1,956 (157) | 1,915 (150) | 558 (31) | 144 (11), exact |

In the last row the 40 pauses, until every vCPU had printed again, were 1.76 to 2.78 s, and none of 214,000 numbered lines was lost or repeated.

A miss took about 45 µs with 4 nodes. With 20 vCPUs on 10 nodes the k-mer counter's took 220 µs. In idba's first seconds one page had 22% of all handovers, and
changed its writer about every 100 µs, with most nodes fetching it in between.
