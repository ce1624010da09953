# A damaged layer gave old or changed bytes

**Found by** a separate review of outside formats and the guards.

**How it showed.** A layer that was cut, zeroed or changed was unpacked without a word, and the job exited 0. A `docker export` that was cut between two files passed too.

**Cause.** No digest was checked, and tar takes an early end for the end.

**Fix.** Every blob is held against its name, and umoci holds each layer's content against the configuration. An export, which has no digest, must have its closing zeros.

**Cost.** [The design](../one-root.md#layers) has the times. The reader is part of an image, so an image of f15e914 checks nothing until it is built again. A SIF's or an export's changed bytes still pass, since they have no digest.

**Test.** `tests/defects/programs/damaged-layer-passes`, and `containers::export_that_ends_between_two_files_and_index_that_names_itself_are_refused`.
