# A container on a `--disk` kept a socket at `etc/hosts`

**Found by** a separate review of the second fixes to containers, shares and replicas.

**How it showed.** The next run could not write that file.

**Cause.** It was a mount point.

**Fix.** On the user's disk that is an empty file.

**Cost.** None.

**Test.** `tests/defects/programs/used-container-keeps-a-socket`.
