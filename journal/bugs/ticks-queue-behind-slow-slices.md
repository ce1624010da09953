# Threads that miss the host's cache all but hang a crowded kernel

**This bug is open.** A separate review of interrupts, fences and timers found it.

**How it showed.** With 128 vCPUs on one core and no fault, four threads followed links through 256 MiB. A sleep of 100 ms took 9 to 44 s, with reports of lockups. At 8 vCPUs for each core it took 2.2 s.

**Cause.** A profile had 87 to 97% of the vCPUs' time in `_raw_spin_lock`. From reading: slices and spinners' turns are counted in instructions, so slow ones stretch each handover of a ticket lock, and the ticks' queue never drains.

**Fix.** None was tried. Turns would have to be counted in time.

**Test.** `tests/defects/stalls/ticks-queue-behind-slow-slices`, an expected failure.
