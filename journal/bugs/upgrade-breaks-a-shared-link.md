# An upgrade breaks a share's link to an input

**Found by** a separate review of upgrades.

**How it shows.** A job has `--share reads --in ref`, and `reads/b` is a link to `../ref`. It can read that under a5f9634 and f15e914. Once this build has resumed it, the link leads to `/proc/not-shared/../ref`, and the client says that the guest was not given the file. A pipeline then counted 10 lines for 30, with status 0.

**Cause.** `Run::inputs` is empty for a run that an earlier build began, so `Tree::link_target` finds no place for the link's end, and sends it nowhere. See [shared-link-misses-an-input](shared-link-misses-an-input.md).

**Still open.** A run with no record of its inputs could keep the link's own target, as it had it.

**Test.** `tests/defects/released/upgrade-breaks-a-shared-link`, which is expected to fail.
