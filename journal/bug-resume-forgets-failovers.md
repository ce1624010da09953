# After a resume, `--summary` and `status` count no earlier failover

**This bug is open.** Nothing of the guest or its job is affected.

**How it showed.** A guest lost a node, and was suspended and resumed. Its summary then had `"failovers": 0`.

**Cause.** The count is in the membership's ledger, which a resume makes anew from the snapshot's view.

**Fix.** None was built. A snapshot would have to hold the count, which changes its format. The client cannot keep it instead, since a guest can lose a node and be suspended while it has none.

**Test.** `tests/defects/job/resume-forgets-failovers`, an expected failure.
