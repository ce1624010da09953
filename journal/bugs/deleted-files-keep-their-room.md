# Deleted files keep their room on the nodes

**Found by** a separate review of outside formats and the guards.

**How it showed.** Files of 1 MiB that had grown side by side gave nothing back.

**Cause.** Discards under 256 KiB are dropped, and ext4 sends one for each extent.

**Fix.** Every discard is carried out.

**Cost.** Each freed extent takes a commit, for which only a thread of ext4's waits. After 2,000 small files had been deleted on three nodes, `sync` took 0.31 s and `umount` 0.15 s, against 0.33 and 0.29, in one run each.

**Test.** `tests/defects/programs/deleted-files-keep-their-room`, and `discard_makes_a_hole_even_if_it_is_short`.
