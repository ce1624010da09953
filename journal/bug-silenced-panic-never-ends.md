# A silenced kernel that panics early leaves the run waiting

**This bug is open.**

**How it showed.** With `--append "mem=16M loglevel=0"`, `spanvm run` never ends.

**Cause.** An [early panic](bug-many-nodes-never-boot.md) is noticed by its message, and this kernel prints none.

**Fix.** None has been tried.

**Test.** `tests/defects/hangs/silenced-panic-never-ends`, which is an expected failure.
