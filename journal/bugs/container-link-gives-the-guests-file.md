# A link among a container's results gave the guest's file

**Found by** a separate review of the clients and connectors.

**How it showed.** `ln -s $HOME out/work` delivered the guest's empty `/root`, with status 0, and the disk was freed.

**Cause.** The runner followed links in its own root. So did `cp` from a kept disk.

**Fix.** A link that may have led to a container's file [is left out](../one-root.md#links), with 125. `cp` from a kept disk has no mounts to go by, so once a container has been entered it follows links only within `/job` and `/tmp`.

**Cost.** A job that links to a file of the guest's which a container has too now exits with 125, and keeps its disk.

**Test.** `tests/defects/programs/container-link-gives-the-guests-file`, and `containers::link_that_a_container_would_follow_elsewhere_is_no_success`.
