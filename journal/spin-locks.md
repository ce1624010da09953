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

**A node that had no time slices** explains runs like the 0.19. With 48 contenders spread on three nodes, one node's threads had a quarter of their share, and that node had no slice at all. Hot pages share 61 places, and a page that
had gone out of use could keep its place for good. Now the misses of a rival wear it out. A hot page is also no longer rented: its node's other work had turned renting on.

**The bar is still not held.** Six spread runs of 3 s then gave 0.31 to 0.93, and two of 5 s that were free to gather gave 0.64 and 0.80. Some nodes still get fewer slices, probably while they have the page split.
Keeping a hot page from being split too gave 0.84 to 0.94 in six runs, against 0.07 to 0.75 in three with no change. It was left out, because a page that is shared falsely is hot before it is split.

A critical section of more than 48 instructions gains little, so [a lock among hundreds](bugs/lock-starves-among-hundreds.md) stays open.

**Tests.** `tests/defects/stalls/spin-lock-starves-threads`, `policy/tests/splitting.rs` and `policy/tests/time_slicing.rs`.
