# A recovery from a running guest's folders gave a disk that never was

**Found by** a separate review of the operator's tools.

**How it showed.** `recover-disk --from` on the folders of a guest that was writing exited with 0. The disk had a late write, and lacked earlier ones.

**Cause.** Nothing checked that a copy stayed the same while it was read.

**Fix.** That of [thaw-smears-a-recovered-disk](thaw-smears-a-recovered-disk.md). Asking whether the guest runs would not do, since with only folders there may be nobody to ask.

**Cost.** None beyond that fix's.

**Test.** `tests/defects/stored/recovery-smears-a-live-disk`.
