# Judging an assembly

**The problem.** `spanvm-bench assemble` has to choose reads, size the guest from "the job's peak", and decide whether contigs match QEMU's
"up to the difference between two QEMU runs". None of these is a number until it is measured.

**The reads** have 0.5% substitutions, and a depth that wanders between half and one and a half times the mean every 2 kb. On the whole genome,
on QEMU 7.2 with 20 vCPUs and seed 1. The machine was heavily loaded by other work, so the seconds are no yardstick.

| Job | genome's 31-mers found | peak with 4 GiB | guest RAM | seconds with that RAM | 31-mers between QEMU runs |
|---|---|---|---|---|---|
| idba | 99.07% | 324 MiB | 448 MiB | 86 | 0 (2 runs) |
| abyss | 99.93% | 690 MiB | 896 MiB | 49, 53, 51 | 0 (4 runs) |
| minia | 99.75% | 819 MiB | 1,024 MiB | 174 | 92 (2 runs) |
| k-mer counter | exact | 308 MiB | 448 MiB | 17 | |

**The peak** is measured by a first, untimed QEMU run with 4 GiB, rather than kept in a table, so it follows `--short` and `--cpus`. A wrong
guess: that a peak plus a quarter always fits. On 100 kb, idba peaked at 19 MiB and the counter at 21, and both were killed in a 64 MiB guest.
There is now a floor of 256 MiB, which no job on the whole genome reaches. The peak also depends on the RAM: idba's was 208 MiB in the
448 MiB guest, presumably for want of free huge pages.

**The difference between QEMU runs.** We first took it from the runs that the benchmark makes anyway, after every job had given identical
contigs on 100 kb. Then minia differed on the whole genome. Twelve native runs of minia on the same reads gave four different answers, 86, 92 or
178 31-mers apart, and half of the runs gave the commonest. Taking some of those twelve as the reference and another as the candidate:

| reference runs | 2 | 4 | 6 | 8 |
|---|---|---|---|---|
| right answers called wrong | 28% | 8% | 2% | 0.2% |

The benchmark has four reference runs and judges twelve of spanvm's, so it would often have failed for nothing. A fixed allowance would have
weakened the check for idba and abyss, which match exactly. So the rule stands, and when a result is outside the difference seen so far, QEMU is
sampled further, up to twelve runs. spanvm's run is never repeated, and a result farther off than QEMU ever is from itself still fails.

**A second opinion on that rule.** Sampling only after a miss is not a retry: more samples can only turn a failure into a pass, so the verdict
is that of twelve runs taken at the start. Where QEMU agrees with itself, as for idba and abyss, the match must be exact. But for minia the rule
is the most lenient reading: the distance to the nearest run, against that of the farthest pair, and as counts only. Thirty native runs on the whole
genome gave four answers (16, 7, 5 and 2 times), which differ in the same 178 31-mers. Drawing a candidate and twelve references 5,000 times:

| Rule | right answers called wrong | one wrong base (62 31-mers) passes |
|---|---|---|
| one run against the difference of one pair | 33% | not computed |
| nearest run against the farthest pair, as now | 0.6% | 99% |
| every 31-mer that all runs have, and none that no run has | 0.7% | only where the runs differ, by its definition |

So today a minia run can have a wrong base and pass. The last rule would close that at almost no cost. It is not adopted yet, and has not been
tried on QEMU's answers. On one set of reads they turned out to vary in fewer places than native ones (`cpu-benchmark.md`), so with QEMU as its only reference it would fail right answers too.

**A doubt leaves evidence.** One run of abyss was 6 31-mers from eight runs of QEMU, and by then QEMU's runs had overwritten its contigs. Now the first
doubt copies the reads, both sides' contigs and the 31-mers that differ to a folder of their own, which stays even if later samples clear the run.

**Figures that do not compare with QEMU** no longer time it in each round. It runs once, for the peak and as a reference, and more only after a doubt.
That changes no verdict, since more samples can only clear a run.

**QEMU can hang** before Linux prints a line. It did once, on a host with far more work than cores, and the benchmark would have waited an hour.
A boot that takes 90 s is now given up and made once more. No boot is part of a time here.

**The clock** runs in the client, from the runner's `Start` record to the synced results, by the same code on both sides. Under protection
`Start` is held until its epoch commits, so spanvm's time is short by up to one commit.

**A silent death** is SIGSTOP, and SIGKILL only after the node is dropped. A kill alone closes its sockets, which a dead server does not.

## One 31-mer more

With seed 867203984, two of three runs of abyss on ten nodes had one 31-mer that eight QEMU runs lacked, and we stopped the benchmark before its twelve. This time the contigs were kept. The 31-mer is in the genome, and
is the last of a contig of 412 bases.

| Native abyss, on the same reads | Runs that have it |
|---|---|
| 20 threads on 3 cores | 0 of 8 |
| 2 threads, with the reads shuffled in batches of 1,000 | 3 of 8 |

So it depends on the order in which reads are taken. [Favourites](favourites.md) leave some threads' batches waiting for seconds, which QEMU never does; we take that to be the cause. The answer is one that abyss can give, but
the rule, which knows only QEMU's orders, rejects it.
