# A resume took an older root disk beside a `--disk`

**Found by** a separate review of the fixes to stored data and placement.

**How it showed.** After an early copy of a folder and `rsync --size-only`, the guest delivered an old result with status 0.

**Cause.** Only a copy's last disk had its stamp.

**Fix.** Every disk gets the stamp, and a copy has got as far as its oldest.

**Cost.** With a `--disk`, each change writes and syncs one more sector. That was not timed.

**Test.** `tests/defects/stored/resume-takes-an-older-root-disk`.
