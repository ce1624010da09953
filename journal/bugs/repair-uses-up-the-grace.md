# A repair used up a job's grace

**Found by** a separate review of the fixes to protection.

**How it showed.** A job that was stopped during a long repair was killed with half of its results, and exited with 137.

**Cause.** [Disk writes now wait at the gate](write-passes-a-closed-gate.md), while the guest's clock runs on.

**Fix.** The runner does not count time in which the disks have finished nothing for a second.

**Cost.** A job whose disks are stuck for good outlasts `--grace`, and takes a second signal. Stopping the guest and its clock at a closed gate would mend a job's own timers too, and is not built.

**Test.** `tests/defects/protection/repair-uses-up-the-grace`.
