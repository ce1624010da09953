# Fills: memory is written where it lives

**The problem.** Threads that fill their own memory ran at 115 MiB/s on 64 machines, all gathered behind one link. Spreading them by force was slower still.

Figures are single runs of `guest/ballast`. *Local* is eight protected nodes of one core each, with 16 vCPUs, on a busy VM that is slow to supply new memory. *Real* is [ten machines](ten-machines.md) with 64 vCPUs.

## What was in the way, in the order found

| Cause | Change | MiB/s before | After |
|---|---|---|---|
| A remote page took a request, a grant, a write-back, a release and an eviction, and a frame in the cache. | A cleared huge page that is written in order goes home as drafts, on credit. A new dense page is staged verbatim. | 115, local and interleaved, on one node | 300, on one node |
| Spread, streams of prefetches ran on into the next huge page, which was another thread's. That looked like sharing, and the fill then ran in chunks. Leases that were asked for ahead recalled those in use. | Streams jump between huge pages. A guess at a lease recalls none. | 100 to 170, local and spread, falling | 270, with no line fetched. This includes the first row. |
| Steering gathered or grouped the threads. | A rule on counts. | 115, on 64 real machines | 165, on ten, spread |
| **The spread kernel.** Three quarters of the vCPUs' time went on the lock of the process's resident size, at 12 ms a handover, and on the scheduler's and the clock's pages. | One node keeps the kernel, and lends each hart for the huge page that it has just cleared. | 165, real | 200, with 6% of the time in the kernel |
| A wait for credit counted as a stall, which hurried epochs down to 512 pages. And the same offset of every home was in one stripe, so two links took all the parity. | That wait counts as one for a core. Large slabs are staggered among the stripes. | 200, real | 369. The two were not timed apart. |

Under lending, output was first silent for up to 9 s: the shell and the runner were lent with the filler whose vCPU they shared. An outing for a fill is now for one address space, and no silence of 2 s was seen again.

With everything, 64 vCPUs filled 4 GiB in 10.1 s on the eight local nodes, and in 6.2 s on one unprotected node with the same eight cores. This host's slow supply of new memory flatters that ratio.
**`fill_vs_one_machine` itself, with 384 vCPUs and 40 GiB on 30 cores, has not been measured with lending.**

## Options that lost

- **Pacing by the lease,** as runs are. Not built: a node may hold hundreds, so it could overdraw a home by 768 MiB.
- **Delegating a kernel's writes to contested pages during a fill.** The counters' waits fell from 46 ms to 3, but delegated lockers return before they unlock, so the ticket lock formed a convoy. That gave 150 MiB/s, against 165 without.
  It was a few lines in `Policy::on_miss`, and was never merged.
- **A larger batch for the kernel's per-CPU counters.** Not built. It would change Linux, and the clock's pages would be next.
- **Interleaved memory.** With drafts it costs three hops for two, and no round trip. It was dropped for other reasons.
- **No time slices,** on one machine with 384 spread vCPUs: 480 MiB/s after 20 s, against 270. With lending the question does not arise.

## Wrong guesses

- **That the cost of a page was the limit.** Half of the cores were polling. Every limit after the first was a wait.
- **That spread means whole vCPUs.** On one machine 30 spread vCPUs filled 950 MiB/s, which hid that 384 spend 67% of their time on `jiffies_lock`.

## What is left

- An epoch's limit swings between 512 and 6,000 pages a home, and the rate between 220 and 580 MiB/s. We believe that a vCPU which waits out a long epoch for an ordinary page counts as stalled, and hurries the next.
- Every home has the same limit, and a commit waits for the busiest link. On ten nodes that has about three homes' changes where the mean is two, and on 64 we expect about six. Stripes whose holders change every few MiB would even that out.
- A vCPU that waits for credit is woken by an interrupt from another, but not by its timer.
- The lender fetches eight pages of Linux's records for each huge page, and takes every tick. Whether one lender serves 384 fillers on real links is not known.
- A kernel that fills, as when it reads a file into new memory, stays on the lender.
- The boot has a rule of its own, which follows runs of ordinary writes, since nothing clears the page records and no kernel can be lent.

## Hundreds of fillers behind one lender

The lender had never served more than 64 fillers on links with a limit. So twelve nodes ran in network namespaces on twelve cores, with links of 600 Mbit/s and round trips of 1.5 ms. They had 192 vCPUs, and the lender four cores.
That is about the lender's share of cores and of its link for each vCPU on 64 machines. The lender was stopped in the fill. Each figure is one run, and the guests had 12 to 24 GiB.

| What was seen | Change |
|---|---|
| **The lender's link is the limit.** At each cut it sends home about 13 pages for each vCPU, which are the kernel's data for that CPU. That took 70 to 100 ms of every commit. Some vCPU was then always stalled, so epochs were hurried down to 256 to 600 pages, and the link carried little else. | A stall does not hurry a fill, but in a failover's grace. |
| Credit could use all of an epoch, so the kernel's writes to its page records waited for the next. | Spread nodes give no credit in the last quarter. |
| A view or a move finds each filler in the middle of a huge page, with no clear to send it out. So 192 fillers finished theirs on the lender, by the page: 40,000 misses of 40 ms each. | During a fill, a hart that misses three pages in order for writing is lent. |
| The fill made no progress for 1.5 s after the failover, so it counted as over. The vCPUs were gathered, and stayed so throughout the repair. | A stalled fill lasts through a view's first 10 s, and through a repair in which it still writes. |

| | Before | The first two changes, and the fourth for 10 s | With the third |
|---|---|---|---|
| MiB/s in the first 12 s, while threads start | 13 to 48 | 14 to 38 | 39 to 112 |
| MiB/s later, of the 430 that the links allow | 120 to 200 | 150 to 210 | not reached |
| Longest silence through the loss, s | 2.5 | **7.4** | 2.8 |

The fourth change's rule for repairs came after these runs. The gain of the first two is within the noise. The guest's disk was still busy in these short runs, and its requests hurried most epochs anyway.

**Left.** The lender could send only the changed bytes of those pages, which needs a twin of each. On 64 nodes the busiest holder has six or seven homes' changes where the mean is two, which by arithmetic holds a fill to about 1.4 GiB/s
on links of 176 MiB/s. A layout cannot cure that, since homes drift apart by more than a slab. Charging a home's credit by the number of streams on its holders should give half as much again, and was not built.

## 384 fillers behind one lender

[On 64 machines](sixty-four-machines.md) the fill made 409 MiB/s, and the guest fell silent for 6.5 s with no fault. These were tried on ten machines with 384 vCPUs and 200 GiB, and then on 64. Each figure is one run.
The hosts took up to 24% of the machines' time, and the rate on ten swings between 60 and 520 MiB/s within a run. So ten machines show what a change does to waits, and not to the rate.

| What was seen | Change | Before | After |
|---|---|---|---|
| A cut took back every page that an epoch had not written. A vCPU that had queued for an epoch then missed its own stack inside the lock, which kept the queue as long. | A lender's copies go [dormant](credit.md), and wake on an allowance. | 53 to 88% spinning after a loss, on 64 | 1 to 8% on ten, and on 64 mostly under 10% |
| A limit grows only while commits are quick, so homes that began late stayed small. | In a fill all homes go on from the highest limit in use. | 0.4 to 23 MiB/s a machine, on 64 | 13 to 20 |
| A hart that waited for credit took a tick only once in an epoch. A shell on its vCPU needed several for each line. | It takes one 50 ms late at most. | Silences of up to 4.1 s, and 10.7 after a loss, on ten | Up to 1.7 s. The printer had also changed, from a shell that starts `sleep` to one process. |
| The threads were gathered when they began to read their memory back. | Among 64 vCPUs or more, a scan prolongs the fill's lending, or takes it up again. | 140 MiB/s, on ten | All but six threads had read their share of 250 GiB after 26 s, on 64 |
| In nearly every commit one of 64 machines, each time another, staged in 400 to 470 ms where the median took 110 to 140. So limits stayed near 2,500 pages. | Among 24 nodes or more, a fill's commits may take half as long again. | 520 to 1,220 MiB/s, on 64 | 640 to 1,590, on 64 others |

**Commits of twice the length, or more, lost.** The factor was changed by hand during one run on 64 machines. At 2 and 2.5 the fill made 1,200 to 2,020 MiB/s. But the lender was then so busy that its vCPUs queued at a spin lock again, with
silences of 4.6 and 5.6 s, and the repair after a second loss took 63 s, since it reads only while commits are quick. So the factor is 1.5, it does not apply in a repair, and a fill is hurried while output waits for one. On ten machines a factor of 2 gained nothing that showed.

**Not built.** Credit in proportion to the streams on a home's holders: by arithmetic a quarter more, since a report is two epochs old and a slab lasts ten. Sending only the changed bytes of the lender's pages: all were home 40 to 70 ms after the cut, so they were not the limit.
A scan that only prolonged a fill was built, and did not suffice: the last fillers were too few to count, and the vCPUs had been gathered by the time the scan began.
