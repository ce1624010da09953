# A link to a share gave an empty result from a kept disk

**Found by** a separate review of the clients and connectors.

**How it showed.** A job linked its shares into `/job/out`, and failed. `spanvm cp` put 0 bytes in place of the good copy in `--out`, and exited 0.

**Cause.** The links led to the shares' empty mount points.

**Fix.** [A mount point is marked](cp-from-folders-empties-the-users-input.md), and is reported however it is reached.

**Cost.** None beyond that.

**Test.** `tests/defects/results/kept-disk-empties-shared-files`, and `mount_point_is_reported_however_it_is_reached`.
