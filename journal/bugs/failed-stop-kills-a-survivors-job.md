# A failed `stop` of a pair's survivor kills the job later

**This bug is open.** It was found by a separate review of the changes to the operator's tools.

**How it showed.** One of a pair was evicted, and the other waited for a node. `stop` exited with 125, since too few nodes answer. Once a node had been added, `attach` ended the job with 143. A client that was attached exits with 125 too. It breaks P71 and P128. f15e914 cannot evict one of a pair.

**Cause.** From reading: a survivor says `recovering`, which `check_reach` takes for a guest that can be stopped. So SIGTERM is queued, and only after 15 s does `Dismissal::is_enough` refuse one member's word.

**Test.** `tests/defects/stored/failed-stop-kills-a-survivors-job`.
