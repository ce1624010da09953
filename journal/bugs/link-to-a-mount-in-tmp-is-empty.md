# A link to a container's own mount below `/tmp` gives an empty folder

**Found by** a separate review of the second fixes to containers, shares and replicas.

**How it showed.** A command mounted a tmpfs at `/tmp/work`, and linked it into `/job/out`. `--out` got the bare mount point, with status 0.

**Cause.** The mount ends with the command, and `/tmp` counts as the guest's.

**Fix.** If COMMAND itself enters a container, as with `--container`, the runner holds its mount namespace. At the end it mounts for the guest what COMMAND has left on the guest's folders, `/job/out` included.

A mount of any other `in-container` still ends with that command, as with Apptainer. COMMAND sees the bare mount point then, and the results are what it sees. Holding those too would keep a disk mounted
after the job's own `umount`, and so would a process that lists them after the command has ended.

**Cost.** None.

**Test.** `tests/defects/programs/link-to-a-mount-in-tmp-is-empty`, and `containers-mounts-reach-the-results` beside it.
