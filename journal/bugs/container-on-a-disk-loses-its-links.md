# A container on a `--disk` lost a link for good

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** A later run found no data there, with status 0.

**Cause.** The first form of [one root](../one-root.md) renamed whatever stood in a mount point's place.

**Fix.** A link to a folder is followed. Anything else is renamed only in a copy that ends with the guest. On the user's disk the command fails with 125.

**Cost.** Empty mount points stay in such a container.

**Test.** `tests/defects/programs/container-on-a-disk-loses-its-links`.
