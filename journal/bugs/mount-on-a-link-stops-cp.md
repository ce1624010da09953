# A mount where the guest has a link stops every `cp`

**Found by** a separate review of the fixes to containers.

**How it showed.** A COMMAND in a container mounted a folder over its `/lib`, or its `/bin`. `cp /job/out` then exited with 125, and said that it could not keep that mount. It is a regression, from [joining](joined-container-lacks-the-disk.md).

**Cause.** `is_wanted` takes every mount whose path the guest has, whatever is fetched, and follows links to see that. `move_mount` does not follow the link, and its failure ends the visit.

**Fix.** A mount that finds no place in the guest ends a fetch only if the fetched path lies in it [or above it](cp-passes-over-a-mount.md), or if the container was shown the guest's file there.

**Cost.** `cp /lib` of such a job still exits with 125.

**Test.** `tests/defects/programs/mount-on-a-link-stops-cp`.
