# A job with a container on its `--disk` delivered nothing

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** The status was 125.

**Cause.** The runner entered the container again after the disk had been made read-only.

**Fix.** [Links are judged by notes](../one-root.md#links), and no container is entered again.

**Cost.** None.

**Test.** `tests/defects/programs/container-on-a-disk-fails-the-results`.
