# `list` forgets a run whose folder has moved

**This bug is open.** It was found by a separate review of the changes to the operator's tools.

**How it showed.** A suspended run's state folder was renamed, and the guest was resumed from it. `list` did not show the running guest. f15e914 does the same.

**Cause.** From reading: `list` removes a link whose folder has gone, and only `run` makes one.

**Test.** `tests/defects/stored/list-forgets-a-moved-run`.
