# `rm` cannot free replicas whose folders have moved

**This bug is open.** It was found by a separate review of the changes to the operator's tools.

**How it showed.** The folders with a kept disk moved to new addresses. `cp --state --config` read it, but `rm` with the same flags refused, since the old addresses are silent. That is so even after a `stop` that has recorded the new ones. In f15e914 `cp` misses them too.

**Cause.** From reading: `rm` has no `--cluster`, so [the earlier fix](stop-misses-moved-folders.md) missed it. And `replicas::out_of_reach` calls the addresses of the last view, whoever has the replicas now.

**Test.** `tests/defects/stored/rm-misses-moved-folders`.
