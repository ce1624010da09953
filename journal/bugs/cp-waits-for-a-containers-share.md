# `cp` waited for a client

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** It hung in a job with a container and a share.

**Cause.** Entering the container again asked for the share's attributes.

**Fix.** [Links are judged by notes](../one-root.md#links), and no container is entered again.

**Cost.** None.

**Test.** `tests/defects/programs/cp-waits-for-a-containers-share`.
