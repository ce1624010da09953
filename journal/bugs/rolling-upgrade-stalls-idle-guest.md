# A rolling upgrade stalls an idle guest of 384 vCPUs

**This bug is open.** A separate review of interrupts, fences and timers found it.

**How it showed.** Eight nodes on four cores were drained and replaced in turn. The guest stood still for 8.2 to 10.6 s.

**Cause.** Not traced. Each new view starts spread, and then moves the vCPUs two to four times.

**Fix.** None was tried. Single faults with pauses between them cost at most 3.6 s.

**Test.** `tests/defects/stalls/rolling-upgrade-stalls-idle-guest`, an expected failure.
