# `status` counts no failover while a guest is suspended

**How it showed.** A guest lost a node and was suspended. `status --json` then had `"failovers": 0`, and `spanvm_failovers_total` is the same number. Prometheus takes that for a reset, so its `increase`
counts the earlier failovers again after a resume. None of the documented alerts reads this metric.

**Cause.** The count comes only from a member's answer, so it is 0 whenever none answers. [The snapshot has it](resume-forgets-failovers.md), but `status` does not take it from there.

**Fix.** The view in the state folder has the count, and `status --state` never gives less. With `--config` alone and no member, there is no guest to count for.

**Test.** `tests/defects/job/suspended-status-has-no-failovers`.
