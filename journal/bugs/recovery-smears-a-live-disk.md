# Recovery gave a disk that never was, from a running guest

**Found by** a separate review of the operator's tools.

**How it showed.** `recover-disk --from` the folders of a guest that was writing exited with 0. The disk had a late write, and lacked earlier ones.

**Cause.** Nothing checked that no node writes to the copy.

**Fix.** A read of a copy fails if its stamp is not the same afterwards.

**Cost.** None.

**Test.** `tests/defects/stored/recovery-smears-a-live-disk`.
