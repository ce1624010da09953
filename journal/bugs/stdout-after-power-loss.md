# A file on stdout had zeros or repeated lines after a loss of power

**How it showed.** The client's file system lost what was not synced. `attach >>file` exited 0, and the file had runs of zeros, or
lines twice.

**Cause.** The record of the output counted what had been written, and was trusted whenever the boot was the same. Where it was
not trusted, the file was only compared with the stream and appended to, so a hole stayed.

**Fix.** Output counts as delivered once it is synced. A *ledger* in the state folder (`client/src/outlet/ledger.rs`) says where
in the file each unsynced piece lies, and is synced before each write. Every client asks the guest for all that is not synced, and
writes it again in its place, even where it looks right. A place that holds neither those bytes nor zeros belongs to another
writer, and the rest is then appended. So `2>&1`, and a script that adds its own lines, are safe.

Syncing the ledger only when the stream moves in the file would be cheaper. But then the end of the last piece is unknown, and
another writer's bytes can pass for the stream's.

`attach` and `logs --follow` of a detached job read its logs only as far as they are synced, since the rest may still need repair.

**Test.** `tests/defects/job/stdout-after-power-loss`, [its relative](shared-log-after-power-loss.md), and
`client/tests/outlet.rs`.

**Cost.** One sync in the state folder for each batch of output that goes to a file, so a slow disk there delays that output. On a
busy machine, 200 MiB to a file took 3.1 to 4.3 s, against 3.4 to 4.1 s before, in five runs each. A detached job's output shows
up to a second later. The state folder has a new file for each stream, and the record's format has changed.
