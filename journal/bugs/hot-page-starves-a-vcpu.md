# One of 128 vCPUs on a hot page stood still for over five seconds

**How it showed.** In the outside check's `hot-page`: 128 vCPUs that may not be gathered count on one page, on five nodes that share four cores, and one node is lost. In some runs a vCPU waited for 5 to 7 s.

**Cause.** No vCPU waited long for a page or a core. A trace of every slice showed the silent ones polling the toy's console lock, about 90 times a second. That is a test-and-set lock with back-off. Beside the hot page it
changes hands only 200 to 400 times a second, so most vCPUs are always waiting for it. The page went round in order, but the lock went to whichever waiter was woken first, and to whichever node first asked to write.
With no fault at all, some vCPU lost that lottery for 3.6 s out of four. No heuristic was to blame: without any one of seven it was 3.3 to 3.6 s.

For a while it was worse still, since the nodes took each other for [a loaded host](stall-on-loaded-host.md). A host now counts as loaded only if a worker waits a millisecond for each turn on a core.

**Fix.** `policy/src/seniority.rs`. A vCPU's *seniority* is how long it has gone without a slice of 512 instructions. It counts on a node with more than eight spread vCPUs.

- Of a node's vCPUs that wait for one page, the most senior is woken first.
- One that has polled a contested page for 0.7 s asks to write it, so it takes a free lock before the readers on other nodes can.
- Seniority is saved with the vCPU. Without that, a vCPU that had waited 1.5 s before the loss went to the back of the queue after it.

| | The longest wait of each run, s |
|---|---|
| Before | 3.4, 3.0, 5.2, 1.9, 5.6, 4.4 |
| The first two alone | 2.6, 3.9, 5.1, 4.6 |
| All three | 2.7 to 3.9, in 15 runs in a row at a machine load of 60 to 120 |

About 1.8 s of each is the failover. This is ageing, and not a proof: the hypervisor cannot see a guest's lock, and a vCPU that wakes from a nap while its node has the page can still take it out of turn.
Asking to write after 10 or 150 ms was worse than after 500, since then nearly all do.

A separate review made one run of each with more vCPUs, through one loss on a busy machine. With 256 the longest wait was 5.2 s, against 9.2 s with `SPANVM_WITHOUT=seniority`. That is [an open bug](lock-starves-among-hundreds.md).
For a spread Linux with 45 it was 4.6 s against 6.7.

**Test.** `tests/defects/stalls/hot-page-starves-a-vcpu` and `policy/tests/seniority.rs`. The order of waking has only the script.

**Cost.** A new protocol version, since a checkpoint has one more number. Gathered vCPUs pay one comparison for each slice. Spread ones are sorted when a grant wakes several. With 128 vCPUs on a busy machine, the toy made 18 to 33 million atomic
increments in four or five seconds, as before. Under its test-and-set lock it made 5 to 7 million where it had made 7 to 10, since the lock now changes hands more often. `spanvm-bench hot-page` was not run again.
