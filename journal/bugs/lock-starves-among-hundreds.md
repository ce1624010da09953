# Among hundreds of vCPUs, some wait for a test-and-set lock for over five seconds

**This bug is open.** Nothing is lost, and the guest as a whole goes on.

**How it showed.** It is what is left of [the starved vCPU on a hot page](hot-page-starves-a-vcpu.md): with 256 spread vCPUs, one waited 5.2 s around a loss. It needs no fault.
In these runs the toy's vCPUs all count on one page, and each takes the console's lock to print. All nodes shared four cores of a busy machine.

| vCPUs | The longest wait of each run, s |
|---|---|
| 256 on five nodes | 5.7, and 6.2 through a loss |
| 384 | 8.4, 8.4, 9.3, 9.9, 12.9, 15.1 |
| 512 | 16.5, and 16.1 through a loss |
| 1,024 | 36.2 |
| 384 on one node | 12.8 |

**Cause.** The lock changes hands about 500 times a second, so a fair one would serve 384 vCPUs in under a second. But it goes to whichever waiter runs first. One node is no better, so it is the sharing of cores, and not only of pages.
These runs were not traced, as those with 128 were.

**What was tried.** [Seniority](hot-page-starves-a-vcpu.md), which brought 9.2 s down to 5.2 with 256 vCPUs. It is ageing, and the hypervisor cannot see a guest's lock. Once most waiters are old, it probably tells them apart too little.

**Test.** `tests/defects/stalls/lock-starves-among-hundreds`, an expected failure of 16 s.

**Cost.** None.
