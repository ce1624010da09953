# A command that joins a container lacks its disk

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** A job in a `--container` mounted its `--disk` at `/mnt`. `exec -- in-container /container` found that empty, and a file that it wrote and synced there never reached the disk. Every status was 0.

**Cause.** Each `in-container` has a private mount namespace, and gets only the mounts of the guest. [A link to such a mount](link-to-a-mount-in-tmp-is-empty.md) suffers from the same.

**Fix.** None was tried.

**Test.** `tests/defects/programs/joined-container-lacks-the-disk`, an expected failure.
