# With 384 vCPUs, Linux still reported hundreds of lockups while it booted

**How it showed.** [The mend for late ticks](lockups-at-boot.md) had been tried with 52 vCPUs. In `spanvm-bench scale --part full-size`, on a quiet machine, Linux made 231 reports of soft lockups,
took 304 s to boot, and so ran out of the benchmark's 600 s.

**Cause.** These lockups were real. Until it has a clock source, Linux has every CPU tick, even an idle one, and each tick misses pages that all share. 384 CPUs at up to 100 ticks a second used up the links and the cores.
So it took 0.13 s to create a thread. When every CPU then needed a worker, their timers and their queue for one lock kept them busy for 80 s, and stopping all CPUs to change the clock source took 23 s more.

**Fix.** Only the first CPU's ticks are counted. So from the fifth second of a boot that is not gathered until a program runs, the others' are *thinned* (`machine/cpu/src/tick.rs`): the nth hart's come 2n times as late as its last one took, for up to half a second.
The kernel's options, its watchdog and its clock are as they were.

Two limits came from a harsher model, with 384 vCPUs and 32 GiB on twelve shared cores. It had 248 reports in 150 s without thinning.

- A thread that sleeps on a timer was held up at every step, and starting the CPUs took up to 110 s. So the delay starts afresh at any other interrupt, and doubles with each tick.
- With the new clock source all CPUs could queue for `jiffies_lock`, for 5 s a tick and without end. So after a slow tick the delay may be three times as long as that tick, for up to 5 s.

With both, that model's two runs had no report. Earlier forms had 0 to 204. It has little margin, since stopping all CPUs writes the very page that they all poll.

| At 1,536 GiB, one run each | Reports | Boot, s | Filling 40 GiB, s | The longest wait: calm, and through a loss and a rejoin, s |
|---|---|---|---|---|
| Before | 231 | 304 | 137 | out of time |
| After | 0 | 214 | 106 | 1.7 and 3.1 |
| Later, at `f783b85` | 0 | 155 | 133 | 1.5 and 3.2 |

**Test.** `all_ticks_of_a_boot_but_the_first_harts_are_thinned` and the two after it in `cpu/tests/hart/exits.rs`, and `policy/tests/backoff.rs`. The whole case needs 30 cores and 80 GB, so only the benchmark has it.

**Cost.** Starting the CPUs took 27 s where it had taken 18. A guest that is not gathered, even one on a single node, and runs no program has late timers on all vCPUs but the first, for its first half hour, unless they are set a fifth of a second ahead.
A vCPU's saved state has grown, which changes the protocol. `SPANVM_WITHOUT=backoff` switches it off.
