# A link gave the guest's file once its container was gone

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** After `umount`, `--out` got the guest's `/root`, with status 0.

**Cause.** A container that could not be found was passed over.

**Fix.** It counts as having every path.

**Cost.** After its removal, a link that leaves what the commands were shown gives 125.

**Test.** `tests/defects/programs/link-outlives-its-container`.
