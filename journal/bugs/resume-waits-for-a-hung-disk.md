# `resume` waits for one hung disk

**This bug is open.** A separate review of the clients' record under faults found it.

**How it showed.** It said nothing for the 100 s that were tried, with four sound folders of five.

**Cause.** From reading: the node still answers calls, and `LOADING_PATIENCE` is 600 s.

**Fix.** None was tried. Stopping that node should let it go on.

**Test.** `tests/defects/host-disks/resume-waits-for-a-hung-disk`, an expected failure.
