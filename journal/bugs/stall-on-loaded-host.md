# On a host with five busy loops for each core, a stream stands still for over 5 s

**This bug is much milder, but still open.** Many runs hold. With seed 105775, on a busy machine, the first `exec` takes about 10 s every time.

**How it showed.** Around a loss or a rejoin, `exec` or a synced file waited for 5 to 18 s, long after the new view ran.

**Cause.** A worker with nothing to do polled, and yielded its core between polls. Each yield cost a time slice of every busy loop, so the gathered node got through about 500 misses a second.
At times it got through three, while vCPUs spun for a lock. And many round trips were still quick, so the link seldom counted as slow, and the vCPUs moved from one cold cache to the next.

**What was done.**

- A worker reads how long it has waited for a core (`policy/workers/host_load.rs`). While that is over twice as long as it runs, the node's workers sleep where they would poll or yield.
- A node asks for time slices of 1 ms, so that Linux 6.12 and later let it in sooner when it wakes. Its share of the cores is the same.
- A lasting load counts as a slow link, so [all that is done there](stall-on-slow-links.md) applies. Load control is off there too.

The machine's load was 35 to 95, on 32 cores.

| | The longest wait of each run, s |
|---|---|
| Before | 17.9 |
| No polling or yielding | 10.5 |
| And no moves | 5.2, 5.3, 5.2, 9.4 |
| And short time slices | 4.2, 5.3, 4.6, 4.4, 4.4 |
| And what was done for slow links | 3.6, 4.0, 4.2, 4.4, 3.7 |
| And output held after a loss, with a stricter test for a load | 5.6, 10.4 |
| And no load control | 3.5, 3.7, 4.7 |

**What is left.** The gathered node now uses nearly all of its share, which is a sixth of a core for each worker, and no one thing takes much of that. So the margin goes when the cores themselves are slower.
The longest wait is the first `exec`, and a trace of every slice shows where it goes. The load is noticed within a second, and the moves take a few tenths. The rest is want of cores:

- The gathered node's two workers get 0.28 of a core together. A third of their time is in slices, and the rest goes to messages, cuts and deltas. So each of eight vCPUs runs for about 1% of a core.
- Meanwhile the guest clears and fills its table, which takes 20,000 misses and lasts until the 15th second. Three visits start at once, and each shares a vCPU with that work.
- A visit's own process has only 200 slices and 100 misses. It waits 6 ms for a worker before each slice, and spends as long again in the guest's run queue.

So it needs about 7 s of the guest's time, where a failover leaves it 3. These were tried on that seed, one run each at a machine load of about 100, and none was kept.

| | The first `exec`, s |
|---|---|
| As it is | 11.1, 9.9 |
| vCPUs that have just missed run last, and spinners take ordinary turns | 8.7 |
| One queue for all, and a load counts as a slow link at once | 9.4 |
| The first, and programs rest after writing 16 pages | 9.3 |
| Eight workers for two cores, which takes a larger share of the host | 8.0 |
| Nodes that are told of eight cores | 3.8, before the loss; but a synced file took 5.2 |

Left to try: more workers only while the host is loaded, together with a higher priority for visits inside the guest.
Copies that outlive a view were not built: cold pages were the smaller part of the misses.

**Test.** `tests/defects/stalls/stall-on-loaded-host`, which is an expected failure, `policy/tests/host_load.rs`, and the tests in `node/src/workers/{pool,host_scheduler}.rs`.

**Cost.** Each worker reads a file in `/proc` twenty times a second. Nodes that share their cores with each other may take that for a load, and then sleep where they polled. What that, or the
shorter time slice, costs a job was not measured.

With 60 busy loops for each core, a sound node was dropped in each of two runs, and with 35 in neither: see [the figures](sleeping-worker-hangs-unseen.md). No script has that much load.
