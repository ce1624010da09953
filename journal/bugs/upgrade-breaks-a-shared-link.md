# An upgrade breaks a share's link to an input

**Found by** a separate review of upgrades.

**How it showed.** A job has `--share reads --in ref`, and `reads/b` is a link to `../ref`. It can read that under a5f9634 and f15e914. Once this build has resumed it, the link leads to `/proc/not-shared/../ref`, and the client says that the guest was not given the file. A pipeline then counted 10 lines for 30, with status 0.

**Cause.** `Run::inputs` is empty for a run that an earlier build began, so `Tree::link_target` finds no place for the link's end, and sends it nowhere. See [shared-link-misses-an-input](shared-link-misses-an-input.md).

**Fix.** Those releases do record the inputs' paths on the host, in `sources`. A link that leads into one of them keeps its own target, as it did before the upgrade. Any other that climbs out still leads nowhere.

**Cost.** The guest's name for such an input is not known. So a link to an input that was renamed with `:NAME` leads where it did under the old release, and not to that input.

**Test.** `tests/defects/released/upgrade-breaks-a-shared-link`, and `link_to_an_input_with_no_place_on_record_keeps_its_target`.
