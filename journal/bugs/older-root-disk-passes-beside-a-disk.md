# A root disk that was put back in use passed beside a `--disk`

**Found by** a separate review of the second fixes to containers, shares and replicas.

**How it showed.** The guest read a synced file's old bytes, with status 0.

**Cause.** That of [resume-takes-an-older-root-disk](resume-takes-an-older-root-disk.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `tests/defects/stored/older-root-disk-passes-beside-a-disk`.
