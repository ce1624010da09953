# An earlier command's working folder excused a link

**Found by** a separate review of the second fixes to containers, shares and replicas.

**How it showed.** `--out` got the guest's empty `/root`, with status 0.

**Cause.** A folder that any command had started in counted as the guest's for all.

**Fix.** It counts only if every command started at or above it.

**Cost.** A link to a working folder gives 125 if other commands started elsewhere.

**Test.** `tests/defects/programs/earlier-folder-excuses-a-link`.
