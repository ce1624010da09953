# On NFS two runs could share a `--disk`

**How it showed.** A second run started on a file that was in use, and learned of that only at its end.

**Cause.** NFS refuses an exclusive lock on a read-only descriptor, and any error was taken for a file system without locks.

**Fix.** The file is opened for writing. Only the three errors that mean "no locks here" are passed over.

**Test.** `tests/defects/job/disk-lock-void-on-nfs`.

**Cost.** On NFS a read-only `--disk` is refused.
