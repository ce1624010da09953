# `pthread_spin_lock` on a hot page

**The problem.** `spanvm-bench hot-page` gave the toy's locks a fairness of 0.9, and the C library's spin lock 0: some threads never got it.
We took that for a fault of coherence. But 16 such threads on one node of one core showed it too, with one turn in 45 million for the slowest.

**The first cause** was our own look for a spin. At the end of a slice it steps the hart until the next store, since a spin has none. In a loop around a lock it thus steps
over the `amoswap` and stops just inside. So a vCPU nearly always gave up its core, or its page, while it held the lock, and every waiter found it taken.

Now a program whose quantum or pin is ending runs on for up to 48 instructions, until it is about to take a lock. Deep runahead had that step already.
Doing so after every slice was not tried: it would add interpreted instructions to every program, where this adds them once a quantum. A kernel is left alone.

**The second cause** showed only spread, with 16 contenders on a node. A page that a program fights for is [split](split-lines.md) on trial, and stays so if that halves its misses.
Spinners miss less the longer they wait, so the trial passed, and a split page gets no time slices: there were 109 in a run, and 12,586 with `SPANVM_WITHOUT=splitting`.
A spinner's miss now counts 32 times against the trial. Switching delegation off, which was our first guess, changed nothing.

`hot-page --method pthread-spin --nodes 4 --contenders 64 --seconds 5`, with one core a node, on a shared machine. Each figure is one run.

| | Fairness | Million increments a second | `--spread`: fairness | Million a second |
|---|---|---|---|---|
| Before | 0 | 4.9 | 0 | 3.5 |
| Ending outside the lock | 0.65 | 8.7 | 0 | 0.8 |
| And spinners end a split | 0.70, 0.68 | 7.3, 7.0 | 0.66, 0.66, **0.19** | 7.7, 10.2, 8.3 |

With 32 contenders, spread, the first change alone took the fairness from 0 to 0.72. The benchmark's own size, 128 contenders on 24 cores, was not run, so its bar of 0.7 is not shown to hold.
A critical section of more than 48 instructions gains little, so [a lock among hundreds](bugs/lock-starves-among-hundreds.md) stays open.

**Tests.** `tests/defects/stalls/spin-lock-starves-threads`, and `policy/tests/splitting.rs`.
