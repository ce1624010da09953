# In chunks, one wait can span a resume and a drain

**This bug is open.** Nothing is lost, and it needs `SPANVM_NO_GATHER=1` and chunks.

**How it showed.** In [the eleventh check](../eleventh-check.md)'s `chunk-freezes`, on three cores, `exec` waited 5.2 s. The twelfth did not see it on four, with the same seed.

`spanvm-verify chunk-counter --seed 931798759`, which is also kept spread in chunks, had a pause of 7.8 s and left input unheard for 10.9 s after a node was cut off. Its host stole 15% of its time.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** `tests/defects/stalls/drain-after-a-resume-in-chunks`, an expected failure, which has only those two faults. It has not yet shown the wait.
