# After an upgrade, a suspended guest was called lost, and `recover-disk` ended it

**How it showed.** A separate review had an older build suspend a guest with no client, so that the state folder did not note it. This build's `status` said that the memory was gone, and advised `recover-disk`.
If the share's manifest had another form too, that command ended the run, which the older build could then not resume.

**Cause.** A snapshot of another protocol counted as none for `status`, and a manifest that was intact but did not parse counted as no share at all.

**Fix.** Such a manifest is reported like [a share that the host cannot read](unread-shares-pass-for-none.md). Either way the guest counts as suspended, and `resume` says which build it needs.

**Test.** `snapshot_of_another_protocol_is_not_taken_for_a_lost_guest`.

**Cost.** It takes `spanvm stop` to give such a guest up. No format has changed.

**Limits.** The oldest builds' nodes noted too little to rule out that the guest has moved. So on a cluster `status` calls such a guest frozen, and says that it may have. `recover-disk` and `rm` refuse it all the same.
