# A container's link had an input cover `/tmp`

**Found by** a separate review of the second fixes to containers, shares and replicas.

**How it showed.** With `/scratch -> /tmp`, what the job wrote in `/tmp` landed in its input, with status 0.

**Cause.** The fix of [container-on-a-disk-loses-its-links](container-on-a-disk-loses-its-links.md) followed such links everywhere.

**Fix.** They are followed only on the user's own disk. Every mount must show at its path afterwards, or the status is 125.

**Cost.** None.

**Test.** `tests/defects/programs/containers-link-hides-tmp`.
