# A second command in a container lacked the first one's files

**Found by** a separate review of real pipelines, tried as a new user would.

**How it showed.** `exec -- in-container /container` had no `/work`.

**Cause.** That of [container-writes-into-memory](container-writes-into-memory.md).

**Fix.** [One root for a container](../one-root.md).

**Cost.** None of its own.

**Test.** `tests/defects/programs/joined-container-lacks-files`.
