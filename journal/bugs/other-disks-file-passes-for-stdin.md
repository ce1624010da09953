# A file on another disk is refused as the changed stdin

**Found by** a separate review of the changes to the client.

**How it showed.** The rest of an input was in a new file on another file system, with the first file's inode number. `attach --new-stdin` exited with 125, and said that the file had changed. Nothing was lost.

**Cause.** From reading: `refuse_repeat` compares inode numbers without devices. Until it [refused every change](overwritten-stdin-passes-for-grown.md), only a longer file could be mistaken so.

**This bug is open.** A device's number can change at a restart, and the same file would then pass for another and be read again. So the refusal stays, as the lesser harm.

**Test.** `tests/defects/results/other-disks-file-passes-for-stdin`.
