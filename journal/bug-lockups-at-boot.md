# A large guest reported a lockup on every CPU while it booted

**This bug is still open.** Two later boots, on a busy machine, had 16 and 85 reports, so the change below is no cure.

**How it showed.** With 52 vCPUs and 200 GiB on four cores, Linux made 54 reports of soft lockups and stalls.

**Cause.** A tick was held back until 50,000 instructions had run, or for up to a second. A vCPU that misses all the time thus had a few ticks a second. Until Linux has a clock
source it tells the time by counting ticks, so its watchdog's timer came tens of seconds late.

**Fix.** A hart times each tick, from the interrupt to the return from it (`machine/cpu/src/tick.rs`). The next is held for at most three times as long, or for 10 ms. So ticks still cannot take
more than about a quarter of a vCPU's time, and cheap ones are nearly on time. The kernel's options and its watchdog are as they were.

Until a hart has run a program, the first 30 ms of a tick earn no hold.

| | Reports in each run |
|---|---|
| Before | 54 |
| With the bound | 0, and 50 on a busy host |
| And with those 30 ms | 0, 5, 0 |

The five were on CPUs whose kernel threads were initialising the records of pages, and their cause was not found. Where a tick itself takes over 30 ms for the whole of a long boot, Linux
cannot be given the ticks that it counts on. No guest of 384 vCPUs was booted with this change.

**Test.** `tests/defects/stalls/lockups-at-boot`, which is an expected failure, and `a_tick_is_held_back_for_only_a_few_times_as_long_as_the_last_took`.

**Cost.** A spread guest takes more ticks. The script's boot took 106 to 129 s, and 98 s before. The saved state of a vCPU has grown, which changes the protocol.
[The account of heavy writers](bug-writers-stall-the-guest.md) has the figures for the main job.
