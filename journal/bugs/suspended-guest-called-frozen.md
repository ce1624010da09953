# A suspended guest is called frozen while a lost server is silent

**This bug is open.** A separate review of a record against the promises found it.

**How it showed.** One of four servers was lost, and stayed silent. The guest was then suspended with `--config`, and no client. `status --state` said `frozen`, and that no member answers, although all three did. That lasted for the half minute that it was watched, and `exec` hung until it was killed after 15 s. With a client it can say so for a few seconds. That breaks P94 and P130.

**Cause.** From reading: silence at any address of the cluster counts as a possible member (`Survey::may_have_members`), so the snapshot is never looked for.

**Fix.** None was tried. Only the last known members should count.

**Test.** `tests/defects/cluster/suspended-guest-called-frozen`, an expected failure.
