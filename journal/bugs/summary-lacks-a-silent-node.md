# `--summary` left out a silent member unnoticed

**Found by** a separate review of the manual's warnings.

**How it showed.** Its sums were too small.

**Cause.** A member that did not answer within 3 s was passed over.

**Fix.** The summary names such members in `silent_nodes`. Their figures cannot be waited for, since a node that has just died looks the same, and its death must not fail a job.

**Cost.** None.

**Test.** `tests/defects/results/summary-lacks-a-silent-node`.
