# `resume` made a moved project's old folder anew

**Found by** a separate review of the operator's tools.

**How it showed.** After a project's folder was moved, the resumed run wrote its results and `--disk` to the old path, with status 0.

**Cause.** A run's paths are absolute, and opening `--out` makes every folder above it.

**Fix.** `resume` refuses, and changes nothing, if the folder above `--out`, `--disk` or `--summary` is gone.

**Cost.** The folder must be moved back, or made, before the guest goes on.

**Test.** `guest_is_not_resumed_while_the_folder_for_its_results_is_elsewhere`.
