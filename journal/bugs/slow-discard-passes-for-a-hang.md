# A long discard passed for a hung disk

**Found by** a separate review of the operator's tools.

**How it showed.** With 80 ms for each hole that a host punched, a discard of 400 MiB had all three sound disks called hung. Each new view began the discard again.

**Cause.** Punching a hole did not beat the disk's pulse.

**Fix.** It does.

**Cost.** None.

**Test.** `tests/defects/stored/slow-discard-passes-for-a-hang`, and `every_hole_shows_progress`.
