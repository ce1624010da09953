# `list` forgot a run that was resumed from a moved folder

**Found by** a separate review of the changes to the operator's tools.

**How it showed.** A suspended run's state folder was renamed. The guest was resumed from it, and `list` did not show it.

**Cause.** Only `run` made the link that `list` follows.

**Fix.** `resume` makes it anew.

**Cost.** None.

**Test.** `tests/defects/stored/list-forgets-a-moved-run`.
