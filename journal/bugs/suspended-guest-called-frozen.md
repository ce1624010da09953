# A suspended guest is called frozen while a lost server is silent

**Who found it.** A separate review of a record against the promises found it.

**How it showed.** One of four servers was lost, and stayed silent. The guest was then suspended with `--config`, and no client. `status --state` said `frozen`, and that no member answers, although all three did. That lasted for the half minute that it was watched, and `exec` hung until it was killed after 15 s. With a client it can say so for a few seconds. That breaks P94 and P130.

**Cause.** From reading: silence at any address of the cluster counts as a possible member (`Survey::may_have_members`), so the snapshot is never looked for.

**Fix.** If every last known member answers without the guest, `status` and `exec` look for a whole snapshot, whoever else is silent.

**Cost.** One more call to each member. A first fix asked the silent server too, and the outside check caught `status` taking 8 s.

**Test.** `tests/defects/cluster/suspended-guest-called-frozen`.
