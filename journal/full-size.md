# Linux with 384 vCPUs and 1,536 GiB

**Where a boot's time goes.** One run on a quiet machine, with three cores for each of ten nodes and budgets of 184G, took 351 s. By the kernel's log and `spanvm profile`:

| Seconds | | |
|---|---|---|
| 19 | Starting the CPUs | |
| 106 | Initialising the record of each page | Every block that is freed adds to one global counter, inside its zone's lock. That page took 6,600 write misses a second, and 80% of the vCPUs' time was spent spinning on the locks |
| 90 | From `Memory:` to `devtmpfs` | The vCPUs were 92% idle. We take it to be one thread that looks at both ends of each 2 MiB block's records: 1.5 million misses, one after another |
| 16 | Until the clock source | |
| 111 | Until `init` | Not profiled. The console starts here, and had 614 reports of lockups and stalls to print |

**Strides.** Those misses are a fixed few pages apart, and a run knew only neighbours. Now it also starts at the fifth wait in a row with the same stride, of up to 16 pages. With 96 GiB and 20 vCPUs on six
loaded cores, that stretch fell from 44 s to 6 and 7 s. It has not been timed at full size.

**Tried, and left out.** Linux's helpers initialise other nodes' records, which takes the zones' locks across nodes. With `workqueue.default_affinity_scope=numa` the changes of owner fell from 3,400 to 630 a second,
but the stretch took 24 s against 13 and 21 s without, since the global counter is what they wait for.

**Gathering is wrong for this phase,** and was chosen on a loaded host, where a trial of spreading loses. The gathered node then holds a copy of all that is touched, so on one machine a guest that fills
memory needs twice as much. A run with 40 GiB of ballast had to be stopped for that.

**The goal of 30 s** is not within cheap reach: 21 GiB of records must be written and given parity, and filling ran at 0.28 GiB/s.

**64 nodes.** Spread, Linux had printed nothing after 120 s on 32 quiet cores: until it has a clock source, every CPU ticks, and reads pages that one of them keeps writing. A packed host had been forbidden to gather. It now may if the guest has
at most six vCPUs for each core, and the boot took 48 s on 14 loaded ones.
