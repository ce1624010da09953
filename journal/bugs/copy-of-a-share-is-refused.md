# An exact copy of a share was refused

**Found by** a separate review of the second fixes to containers, shares and replicas.

**How it showed.** `resume` exited with 125.

**Cause.** The copy had to have every name that the guest had ever heard of.

**Fix.** A name is forgotten once the guest has been told that it is gone.

**Cost.** One that was removed unseen is still wanted.

**Test.** `tests/defects/connectors/copy-of-a-share-is-refused`.
