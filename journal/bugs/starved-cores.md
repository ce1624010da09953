# Stalls and lockup reports on cores that the host takes away

**Found by** a run of `make test` on a virtual machine, whose host stole 7,600 core-seconds in that hour.

**How it shows.** Six scripts that had passed an hour before on the same code failed within five minutes. `tests/defects/open-when-starved` lists them.

**Cause.** To test the suspicion, a real-time thread took half of each core in slices of 1 to 5 ms, and all 25 passing scripts of `stalls` ran once. `lockups-at-boot` then had 27 reports, and `stall-on-slow-links` waits of 5.7 and 7.0 s.
The other 23 passed, `hot-page-starves-a-vcpu` with 4.2 s and `spare-parity-on-slow-links` with 4.3. So the cause is shown for two, and only likely for the rest. These cases keep their four cores busy, and use most of their limit at full speed.

**Still open.** It is [the loaded host](stall-on-loaded-host.md) again, at a lower load.

**Test.** Those six scripts, unchanged. In `open` they could never fail again. So the runner reads the steal time of their cores, and expects a failure only at 5% or more. That share is a guess: a quiet machine shows about 1% under a build. A wrong answer or a lost write always fails.
