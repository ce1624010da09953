# An earlier mount excuses a link to a container's folder

**Found by** a separate review of pipes, signals and containers.

**How it showed.** One command in a container ran while `/mnt` was mounted. After `umount`, another wrote in the container's own `/mnt`, and linked that into `/job/out`. `--out` got an empty folder, with status 0.

**Cause.** `may_be_a_containers` takes a path that was bound for any command as bound for all.

**Fix.** A command notes each path that an earlier one was shown and that it lacks. Such a path no longer counts as the guest's.

**Cost.** A link there is left out even once the path has been mounted again.

**Test.** `tests/defects/programs/earlier-mount-excuses-a-link`.
