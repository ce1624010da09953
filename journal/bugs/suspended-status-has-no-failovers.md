# `status` counts no failover while a guest is suspended

**This bug is open.** Nothing is lost, and the count is right again after `resume`.

**How it showed.** A guest lost a node and was suspended. `status --json` then had `"failovers": 0`, and `spanvm_failovers_total` is the same number. Prometheus takes that for a reset, so its `increase`
counts the earlier failovers again after a resume. None of the documented alerts reads this metric.

**Cause.** The count comes only from a member's answer, so it is 0 whenever none answers. [The snapshot has it](resume-forgets-failovers.md), but `status` does not take it from there.

**Fix.** None was tried. The snapshot's count would mend only this case, and not that of a guest that has ended or whose nodes are silent. Those need the count in the state folder, or a null, which changes the form of `status --json`.

**Test.** `tests/defects/job/suspended-status-has-no-failovers`, an expected failure.
