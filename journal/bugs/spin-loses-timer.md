# A program that spun until a signal came hung for good

**How it showed.** With default settings, a program that missed a line and then waited in a `pause` loop never had another timer interrupt.

**Cause.** When a deep pass of runahead is due, `run_to_lock` runs the hart, and it never read the clock. A `pause` ends the slice with the pass still due,
so every later slice took the same path.

**Fix.** `run_to_lock` reads the clock on entry, as every other run does.

The other ways in which a vCPU is kept from running were read for the same fault. A pass has at most eight rounds, a delegation stays 4 ms, a rest for the dirty limit
lasts 50 ms, and a time slice and a look for a spin both begin with a run that reads the clock. One had no bound. A wait for a scout ended 150 ms after the last use of its *trail*,
and threads that leave their thread pointer alone share a trail. So another vCPU could prolong the wait for as long as it ran. The wait now has a deadline of its own.
That case was found by reading, and was not seen in a guest.

**Test.** `tests/defects/hangs/spin-loses-timer`, `a_hart_that_pauses_on_its_way_to_a_lock_gets_its_timer` and
`a_wait_for_a_scout_ends_although_another_vcpu_keeps_its_trail_active`.

**Cost.** One reading of the clock for each such slice. It was not measured.
