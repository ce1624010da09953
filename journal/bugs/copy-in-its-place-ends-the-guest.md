# A copy in the place of a live state folder ends the guest

**Found by** a separate review of the changes to the client.

**How it showed.** The folder was renamed, and a link to a copy of it took its name. The client said that every node had died, and the three sound nodes were gone with the guest's memory.

**Cause.** From reading: `check_local_nodes` asks who holds the locks under that name, and nobody holds the copy's. [`check_own`](old-client-ends-the-next-run.md) compares only the run's id, which the copy has too.

**Fix.** None yet.

**Test.** `tests/defects/stored/copy-in-its-place-ends-the-guest`.
