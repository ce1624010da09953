# A link to a command's own mount gave an empty folder

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** The work was lost, with status 0.

**Cause.** The first fix of [container-link-gives-the-guests-file](container-link-gives-the-guests-file.md) entered the container again, and a command's mounts end with it.

**Fix.** [Links are judged by notes](../one-root.md#links), and no container is entered again.

**Cost.** That of the design.

**Test.** `tests/defects/programs/link-to-a-containers-mount-is-empty`.
