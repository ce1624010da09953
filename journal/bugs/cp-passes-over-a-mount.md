# `cp` gives the guest's file in place of a container's mount

**Found by** a separate review that read the fixes to containers.

**How it showed.** A COMMAND in a container mounted a folder on `/data/new`, where the guest had a file. `cp /data`, `cp ../data/new` and `cp /data/./new` gave the guest's file, and exited with 0. Where the guest had a link instead, the check on links already gave 125.

**Cause.** Since [another fix](mount-on-a-link-stops-cp.md), a mount that finds no place in the guest ended a fetch only if the path, as it was typed, began with the mount's.

**Fix.** The path is first made absolute and plain. Such a mount ends the fetch if either path lies in the other.

**Cost.** `cp` of any folder above such a mount exits with 125, and names the mount.

**What is left.** Links in the fetched path are not followed for this comparison. That case was not tried.

**Test.** `tests/defects/programs/cp-passes-over-a-mount`.
