# `stop --config` waits for ever for a pair's survivor

**This bug is open.** It was found by a separate review of the changes to the operator's tools.

**How it showed.** One of a pair was evicted, and the other waited for a node. `stop --config` waited "for a way into the guest" until it was killed. Before the eviction it gives up after 15 s. f15e914 cannot evict one of a pair.

**Cause.** From reading: `wind_down` limits its wait only for a guest that is `frozen` or awaits room, and a survivor says `recovering`.

**Test.** `tests/defects/stored/stop-by-key-waits-for-a-survivor`.
