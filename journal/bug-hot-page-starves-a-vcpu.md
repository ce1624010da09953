# One of 128 vCPUs on a hot page stands still for over five seconds

**This bug is open.**

**How it showed.** In the outside check's `hot-page`: 128 vCPUs that may not be gathered count on one page, on five nodes that share four cores, and one node is lost. In some runs a vCPU waits for 5 to 7 s.
At `3f948eb` two runs gave 3.2 and 6.9 s.

**Cause.** Not found. For a while it was worse, with 7 to 9 s in every run and a job that took three to ten times as long. The nodes took each other for [a loaded host](bug-stall-on-loaded-host.md), and so slept where they should have polled.

**Fix.** That part is mended. A host now counts as loaded only if a worker waits a millisecond for each turn on a core. Beside busy loops the mean is 2 to 7 ms, and among the workers here it is under 0.3.
Nothing has been tried for the rest.

**Test.** `tests/defects/stalls/hot-page-starves-a-vcpu`, an expected failure, and `workers_that_pass_their_cores_among_themselves_are_no_load`.
