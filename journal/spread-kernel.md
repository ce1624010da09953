# What a spread kernel costs while programs run

**The problem.** A tick cost a spread vCPU 6 to 14 page misses, and a tenth of idba's time on chunks. The kernel's source stays unpatched, so the question was what its build and its command line can do.

**The method.** Four nodes of one core run eight vCPUs, which are never gathered. Each vCPU has one process that loops. `spanvm profile` counts all misses for 4 s, well after the start, and
`/proc/interrupts` counts the ticks. Each figure is one run, on an AMD EPYC. Ticks are held, so there are about 420 a second and not 800.

| Kernel | Misses a second | For each tick |
|---|---|---|
| Before | 3,070 | 7.5 |
| With every change below but full dynticks | 1,120 | 2.5 |

The steps were measured for 2 s just after the processes began, which adds other work:

| Step | Misses a second | The pages that it removed |
|---|---|---|
| Before | 4,110 and 4,460 | |
| A section for `__read_mostly`, no small data, a page for each busy lock, and jump labels | 3,900 | The small globals, with 800 to 1,000 misses a second. But the clock then had four pages. |
| The clock's objects on one page, and no `SCHED_HRTICK` | 2,080 | Three of those, and the first CPU's timers, which every tick read |
| A page for each thread's record, and for the balancer's lock | 1,920 | 330 and 390 misses a second. Other work hid most of that in this run. |
| `nohz_full=1-7`, on the kernel of the step before | 222 | All of them: only the first CPU ticks |

What remains is the clock's page, once for each node and tick, and the balancer's lock.

## Full dynticks are built in, and off

Two million one-byte reads and writes took 1.5 to 1.9 s before, 1.3 to 1.8 s now, and **2.5 to 2.8 s with `nohz_full`,** in four runs each on one node. Starting programs and writing to a tmpfs did not change beyond the noise.
By reading, idle CPUs are then also balanced only by the first, and only while that is idle, so two threads could share a vCPU for long. It did nothing for abyss on [ten machines](ten-machines.md), which ran gathered.
So it is left to `--append nohz_full=1-N`, for one program that has a thread for each vCPU and seldom calls the kernel.

## Not tried

- **Fewer ticks.** RISC-V offers no rate below 100. The node could hold the ticks of a vCPU with one thread for longer, but timers are promised within 10 ms.
- **Skewed ticks, offloaded RCU by itself, and other scheduler domains.** None of their pages led the profile.
- **No whole assembly was timed with the old kernel against the new,** so the gain in seconds is not known.

## A wrong guess

That the small globals were the whole cost. Moving them alone gained a tenth. The threads' own records were as dear: two lie in one page, and every trap writes its own.
