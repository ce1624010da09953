# Unmounting a copy of `/proc` ended all emulation

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** No x86-64 program ran afterwards.

**Cause.** `/proc` had been made a shared mount, so that a later `/proc/cpuinfo` would reach running containers.

**Fix.** It is private again, and `in-container` sets that file up before it enters.

**Cost.** None.

**Test.** `tests/defects/programs/unmounted-proc-ends-emulation`.
