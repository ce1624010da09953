# A `stop` that fails on the last of a pair kills the job later

**This bug is open.** It was found by a separate review of the changes to the core.

**How it showed.** One of a cluster's two nodes was dead and evicted. `stop` waited for 30 s, ended the client, and exited with 125, saying to try again. A new node then joined and the guest went on, but `attach` gave the job SIGTERM, and exited with 143.
So it is with no client. `docs/usage.md` says that such a `stop` leaves the run as it was, and before the eviction it does.

**Cause.** From reading: the survivor says `recovering` until a node comes. `ending::check_reach` counts the nodes that answer only for a guest that is `frozen`, so [the look before a stop](failed-stop-ends-the-job-later.md) passes.
The client queues the signal, gives up on the guest, and only then finds that one node of two is too few. The order is withdrawn, but the signal stays.

**Test.** `tests/defects/stored/refused-stop-kills-the-last-of-a-pair`, an expected failure.
