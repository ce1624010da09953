# A large guest reported a lockup on every CPU while it booted

**How it showed.** With 52 vCPUs and 200 GiB on four cores, Linux made 54 reports of soft lockups and stalls. After a first mend, some boots still had 16 to 85.

**Cause.** Until Linux has a clock source it tells the time by counting CPU 0's ticks, and it cannot make up for a late one. Its watchdog's timer is due after 400 of them,
and it reports a lockup if that takes 20 s. So it needs 20 ticks a second. A trace of every slice showed 15 to 19, for the 45 s in which all CPUs initialise the records of pages. Three things kept them back.

1. A tick was held until 50,000 instructions had run, or for up to a second.
2. Every CPU frees its pages under a zone's lock, with its interrupts masked. The holder misses a counter that all nodes write, so CPU 0 waited some 50 ms in the queue for each tick
   that it took. Spinning on those locks was two thirds of all the vCPUs' time.
3. Even a quick tick was held for 10 ms. And one that had waited for an epoch's room earned the next a hold of half a second.

**Fix.**

1. A hart times each tick, from the interrupt to the return from it (`machine/cpu/src/tick.rs`). The next is held for at most three times as long, or for 10 ms.
2. From the fifth second of a spread boot until any vCPU runs a program, and for half an hour at most, a vCPU that has kept a tick waiting while it spun *backs off* (`policy/src/backoff.rs`). It rests for 32 times as long,
   and for a second at most, once it has unmasked its interrupts. vCPU 0 never does, and an interrupt from another vCPU or a device ends the rest. The queues are then short, and the locks as busy.
3. Until a hart has run a program, a tick of under 30 ms earns a hold of half its length, between 1 and 10 ms, and only several slow ticks in a row earn a long one.

The kernel's options, its watchdog and the guest's clock are as they were. The machine had 32 cores, and a load of 20 to 85.

| | CPU 0's ticks a second in that phase, in one trace | Reports in each run |
|---|---|---|
| Before | | 54 |
| With the first mend | 18 | 0, 5, 0, 16, 85, 0, 19 |
| And backing off | 18, but the phase is half as long | 0, 0, 0 |
| And the shorter holds | 31, with an earlier form of them | 0, 0, 0, 0 |

Backing off after any slow tick, whether or not the vCPU had spun, was tried first. It also slowed the one thread that creates the others, so the boot took 220 s and had 3 reports.

**What is left.** Half of CPU 0's remaining delay is in the locks' queues and in writes that wait for an epoch's room. Where its ticks themselves take over 40 ms for 20 s on end, as on a slow link, Linux cannot be given
the ticks that it counts on, which is [an open bug](lockups-at-boot-on-slow-links.md). With 384 vCPUs there was [another cause](lockups-at-full-size.md).

**Test.** `tests/defects/stalls/lockups-at-boot`, `a_tick_is_held_back_for_only_a_few_times_as_long_as_the_last_took`, `quick_ticks_of_a_boot_are_on_time_even_after_a_slow_one` and `policy/tests/backoff.rs`.

**Cost.** A spread guest takes more ticks. The script took 127 to 132 s, against 123 and 132 s with only the first mend, and 98 s before that on a calmer machine. A vCPU's saved state and the tally have grown, which changes the protocol.
A spread guest that never runs a program backs off for all of that half hour, which is twice the longest boot that is expected. In a separate review, 16 such vCPUs with ticks queued for one lock: with backing off, those
that were sampled stood still for up to 0.45 s and had a tick up to 1 s late, against 0.03 and 0.3 s without it. `SPANVM_WITHOUT=backoff` switches it off.
Gathered vCPUs never back off. [The account of heavy writers](writers-stall-the-guest.md) has the first mend's figures for the main job, which was not timed again.
