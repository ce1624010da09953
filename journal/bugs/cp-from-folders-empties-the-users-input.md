# `cp` from a kept disk emptied the user's own input

**Found by** a separate review of the clients and connectors.

**How it showed.** A job with `--share reads.fa` failed. `spanvm cp --from … /job .` cut the user's only `reads.fa` to 0 bytes, and exited 0.

**Cause.** The disk has an empty file where the share was mounted, and `cp` took it for a result. An `--in` that the guest had not synced would do the same.

**Fix.** The runner gives a mount point mode 1000, so the disk itself tells what it is, wherever the job moves its folder. `cp` names it and exits with 125. Nor does a file from a kept disk replace one of which it is a short or holed copy. That covers inputs that were not synced, and the disks of earlier releases.

**Cost.** `cp /job` of a job with shares exits with 125. So does the fetching of a true result that is just the start of the file in its place. Each file that is replaced is read as far as its first difference.

**Test.** `tests/defects/results/cp-from-folders-empties-the-users-input`, and `file_replaces_none_of_which_it_is_a_short_or_holed_copy`.

**Left.** On an earlier release's disk, a mount point still gives an empty file where there was none.
