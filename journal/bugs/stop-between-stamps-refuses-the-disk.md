# A forced stop between two stamps refuses the disk

It was found by a separate review of pipes, signals and containers.

**How it showed.** `stop --force` ended a job on one node that was writing to its `--disk`. Within a few tries, the disk was not written back, and `recover-disk` refused it too. On two nodes, 3 of 16 such stops exited with 125, and on three none of 17.

**Cause.** That of [good-run-refuses-its-own-disk](good-run-refuses-its-own-disk.md). The sync of the data of `--disk` lies between the two stamps, so waiting for the guest to power off would not mend this.

**Fix.** That of [death-between-two-stamps](death-between-two-stamps.md), which CI had shown meanwhile.

**Cost.** The same.

**Test.** `tests/defects/stored/stop-between-stamps-refuses-the-disk`.
