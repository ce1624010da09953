# A link to a command's working folder was left out

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** The status was 125.

**Cause.** Its empty mount point passed for a folder of the container's.

**Fix.** [Links are judged by notes](../one-root.md#links), and no container is entered again.

**Cost.** None.

**Test.** `tests/defects/programs/link-to-the-working-folder-left-out`.
