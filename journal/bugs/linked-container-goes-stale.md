# A hard link on the host made a shared container's file pass for missing

**Found by** a separate review of the second fixes to containers, shares and replicas.

**How it showed.** After `cp -al`, a running command did not find its settings, with status 0.

**Cause.** A new time of change gave a new node at the next lookup, which overlayfs answers with `ESTALE`.

**Fix.** A lookup keeps a name's node if its size, time, mode or target, and all bytes that were served, are the same.

**Cost.** The ledger has an entry for each name that the guest has heard of.

**Test.** `tests/defects/programs/linked-container-goes-stale`.
