# A mount below a share went missing, and the job saw an empty folder

**Found by** a separate review that read the fixes to upgrades.

**How it showed.** A job counted 30 lines in a share, 20 of them on a file system that was mounted below it. It was suspended, and resumed without that mount. It then counted 10, and exited with 0.

**Cause.** `node_of_folder` refused another folder only in the place of a share's top. Below that, it took one for a folder that the user had replaced, and gave it a new node.

**Fix.** The server notes each folder that is a mount when the guest finds it. If that path is later no mount, it is treated as a top is: it must have all that the job has seen there, or the client stops with 125. A whole copy passes, and so does any mount, whatever its device.
The note is one more record in the file of names, so no format changes. The ledger would not do, since a crash of the client's machine costs both it and the mounts.

**Cost.** One `statx` for each new folder. After an `umount` on purpose, a job that comes back to that folder needs `--pass-read-errors`. The note is for good, so the same holds for replacing a copy that took the mount's place.

**A mount point that goes with its mount,** as under an automounter, looked like any folder that the user had removed. Now a lookup or a listing that would lack a noted mount, or a folder above one, stops the client too.

**What is left.** Another file system in its place looks like a folder that was replaced. Earlier releases noted no mounts, so one that is already missing at the first `resume` after an upgrade is not noticed.

**Tests.** `tests/defects/job/mount-below-a-share-goes-missing`, `mount-below-a-share-comes-back` and `mount-point-goes-with-its-mount`.
