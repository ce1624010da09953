# Deleted files keep their room on the nodes

**This bug is open.** A separate review of outside formats and the guards found it.

**How it showed.** Files of 1 MiB that had grown side by side gave nothing back.

**Cause.** Discards under 256 KiB are dropped, and ext4 sends one for each extent.

**Fix.** None was tried. Each discard that is kept waits for a commit.

**Test.** `tests/defects/programs/deleted-files-keep-their-room`, an expected failure.
