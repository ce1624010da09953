# The default budget counted memory that the host would not give

**Found by** a separate review of what the code relies on.

**Cause.** It went by `MemTotal`, which includes reserved huge pages, and by `memory.max` alone. The host would have killed the node as its cache grew, or throttled it above `memory.high` until it was dropped.

**Fix.** The budget goes by the least of `MemTotal` without `Hugetlb`, both limits of the control group, and `CommitLimit` under strict overcommit.

**What stays,** by reading. Strict overcommit also charges a divided pool twice, and the mapping of a spill file.

**Test.** `tests/defects/placement/reserved-pages-count-as-ram`, with a stand-in for `/proc/meminfo`. The other two bounds have no test.
