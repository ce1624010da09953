# `recover-disk` refuses the last copy once the other of a pair is evicted

**Who found it.** It was found by a separate review of the fixes to pairs and room.

**How it showed.** One of two nodes was dead, and there was no spare server yet. `recover-disk --stale --to` saved the only copy of the disk and left the guest as it was.
After `evict` the same command exited with 125, since "a guest still lives". The guest is as frozen as before, for as long as it takes to find a node.

**Cause.** From reading: a survivor says `recovering`, and `recover_disk` takes only `frozen` and `stopped`.

**Fix.** With `--stale`, which writes only a new file, a guest that is recovering is read too. Recovery still refuses if the guest writes meanwhile.

**Cost.** None.

**Test.** `tests/defects/stored/survivor-refuses-recover-disk`.
