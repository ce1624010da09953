# A guest that thawed during a recovery smeared the disk

**Found by** a separate review of the operator's tools.

**How it showed.** A frozen guest went on while `recover-disk --to` read its replica. The status was 0, and the disk mixed two moments.

**Cause.** The guest's state was looked at only before the read.

**Fix.** A read of a copy fails if its stamp is not the same afterwards.

**Cost.** None.

**Test.** `tests/defects/stored/thaw-smears-a-recovered-disk`.
