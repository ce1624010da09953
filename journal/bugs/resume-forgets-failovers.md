# After a resume, `--summary` and `status` counted no earlier failover

**How it showed.** A guest lost a node, and was suspended and resumed. Its summary then had `"failovers": 0`.

**Cause.** The count is in the membership's ledger, which a resume makes anew from the snapshot's view.

**Fix.** A view carries the count beside the commit that it starts from, and the new ledger takes it from the held view. A share that is missing or damaged adds one,
as before. The history still begins anew, so a client now says that the guest is protected again only once it has told of a loss.

**Test.** `tests/defects/job/resume-forgets-failovers`, and `failovers_are_counted_across_suspensions_and_told_once` in the acceptance tests of `suspend`.

**Cost.** One more byte in a view, and so a new version of the protocol. Nodes of the two versions do not mix. `resume` refuses a snapshot of the older build and leaves it as it is,
so it needs that build. The replicas' format is the same.

