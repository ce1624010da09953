# An `evict` that fails bars the other node of a pair

**Found by** a separate review of the last fixes.

**How it showed.** One node of a pair was silent, and the state folder's disk was full. `evict` failed with "No space left on device", and no node got a warrant.
Then the silent node came back, and the other died for good. `evict` refused it, since "the other node has been evicted already", so the guest could not go on.

**Cause.** Since [the witnesses keep the warrant](copied-folder-splits-a-pair.md), `has_given_up` wrote it to them first and to the state folder last. If that last write failed, the witnesses kept a warrant that was never given. That fix brought this bug in.

**Fix.** The state folder comes first, since only it can fail the command.

**Cost.** A folder whose warrant a witness has refused keeps it. So the side that was let go on must use the folder that did so.

**Test.** `tests/defects/cluster/failed-evict-bars-the-other-node`.
