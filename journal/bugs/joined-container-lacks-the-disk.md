# A command that joins a container lacks its disk

**Found by** a separate review of pipes, signals and containers.

**How it showed.** A job in a `--container` mounted its `--disk` at `/mnt`. `exec -- in-container /container` found that empty, and a file that it wrote and synced there never reached the disk. Every status was 0.

**Cause.** Each `in-container` has a private mount namespace, and gets only the mounts of the guest. [A link to such a mount](link-to-a-mount-in-tmp-is-empty.md) suffers from the same.

**Fix.** A command of [a visit](setsid-command-joins-its-sibling.md) starts from a copy of the mounts of the job's earliest process in that container. The copy is a slave, so later mounts reach it too, and its own do not reach the job.
It then gets those of the guest's mounts that the job lacks. `cp` takes the mounts of a COMMAND that is in a container, as `--out` does, in a namespace of its own.

The job's own commands do not join each other. Two that each mount the disk at `/mnt` would then fail with EBUSY.

**Cost.** The mounts of a command that has been joined are shared ones, as on a host with systemd.

**Test.** `tests/defects/programs/joined-container-lacks-the-disk`, and `visits-have-the-jobs-mounts` beside it.
