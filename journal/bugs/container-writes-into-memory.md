# A container's new top folders were in memory

**Found by** a separate review of the clients and connectors.

**How it showed.** A synced `/work` was not on the kept disk, and 200 MB did not fit with `--scratch 1G`.

**Cause.** Each command got a tmpfs as its `/`, with the container's entries mounted in it.

**Fix.** [One root for a container](../one-root.md), on the guest's disk.

**Cost.** Mount points stay in the guest's copy of the container.

**Test.** `tests/defects/programs/container-writes-into-memory`.
