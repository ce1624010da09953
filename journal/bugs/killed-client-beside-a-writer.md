# `attach` asked for a sound log to be cut, although no power had been lost

**How it showed.** A client was killed 12 times under flowing output, and each time a script added a word to the log and ran `attach`. On
overlayfs, on ext4 with no journal and with `data=writeback`, `attach` soon failed with 125 and spoke of old blocks. On tmpfs, xfs, btrfs
and ext4's other modes the log was exact.

**Cause.** The ledger names a place before it is written, and a kill often falls in between. The script's word then takes that place.
[The check for old blocks](stale-blocks-in-log.md) assumed that power might have been lost.

**Fix.** The ledger keeps the boot and the mount through which the file was opened. While they are the same, no power has been lost.
The same trial now gives an exact log on those three too.

**Test.** `tests/defects/job/killed-client-beside-a-writer`.

**Cost.** The ledger has 16 more bytes after its path. One without them is read as before. Before Linux 6.8 a mount has no number of its own,
so there [`attach` can still fail](killed-client-on-an-old-kernel.md).
