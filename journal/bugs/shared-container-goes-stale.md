# A shared container went stale

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** A file that the host had replaced gave `Stale file handle` in every later command, and a new one stayed missing.

**Cause.** The first fix of [shared-root-is-read-only](shared-root-is-read-only.md) left its overlay mounted.

**Fix.** It is mounted only while a command runs in it.

**Cost.** A command that is still running does not see such a change, and gets that error for a file that it has used.

**Test.** `tests/defects/programs/shared-container-goes-stale`.
