# Linux on a slow link

**Problem.** `spanvm-verify` put 3 ms round trips under a Linux guest, with no loss, and the guest all but stopped: 9 lines in 40 s from
five vCPUs that had printed 40 a second, and stdin unread throughout. After a loss on such links the pause was 8 to 12 s.

A miss there takes 3 to 6 ms, or about 170 misses a second for each vCPU. Linux ticks 100 times a second, and a tick touches
several pages that every CPU writes. So a vCPU finished one tick to find the next one due.

## What was changed

1. **Ticks are spaced.** A timer interrupt waits until 50,000 instructions have run since the last, unless the vCPU is idle or the
   timer is a second late. The guest went from stopped to about 1.6 lines a second. A vCPU that does not miss runs those instructions in
   a fraction of a tick, and is not affected. That proved wrong for one that spins with `pause`: see `bugs.md`.
2. **A new view refetches its most used copies at once**, up to 1,536 pages. Before, each vCPU faulted the kernel's text back in page by
   page, and the first line came 3 s after the view.
3. **A load that is usually followed by a store asks to write** (`foresight.rs`).
4. **An awaited epoch lasts six commits**, up to 150 ms, in place of 4 ms. Each cut costs a round trip for every remote page that a vCPU
   keeps writing.

Changes 2 to 4 went in together, and were not measured apart. With them, the same seed's pause after a loss on slow links went from 7.99 s to
3.26 s, in one run each. But the same run then took 8.2 s to answer on slow links with no loss at all.

5. **A written page is held across further misses.** The nodes' audit logs showed the timekeeper writing one page, missing on a second, and
   finding that readers had taken the first, five times in one update.

Lines and steps of the checker's Linux load in 33 s, on five nodes with 3 ms round trips, one run each (commit 8d1e3d4 has all four):

| While it waits for a page, a vCPU keeps | Lines | Steps | Worst gap for one vCPU |
|---|---|---|---|
| only the pages of its instruction | 54 | 139 | 14.2 s |
| and written pages below that page | 77 | 198 | 11.1 s |
| and all written pages, giving up the higher ones after 3 usual misses | 89 | 215 | 7.8 s |
| the same, for 6 misses and 3,000 instructions | 57 | 109 | 14.8 s |
| and pages that it only read too | 52 | 103 | 12.6 s |

On fast links (idba on 20 kb, 4 nodes, one run each on different machines) only the second finished within a minute, in 50 s. It was
chosen: it is close to the best on slow links, needs no timer, and cannot deadlock. The noise is large, and this is not a tuned answer.

## What was tried and dropped

**Slowing guest time.** By time lost, 94% of the misses were in the kernel, mostly under the tick: `ktime_get`, spinlocks, the scheduler and
its load balancer. Running the guest's clock slower makes all of that rarer.

| Clock slowed by | 1 | 8 | 16 | 32 |
|---|---|---|---|---|
| Steps in 20 s | 88 | 271 | 483 | 791 |
| Worst gap for one vCPU | 10.9 s | 4.0 s | 4.8 s | 4.2 s |

It is a large gain for work, and a small one for latency, since the guest's own sleeps grow with it. It also makes the guest's clock wrong
by hours a day. It was a local experiment, and was not committed.

## What is left

One `write` to a virtio port under a contended mutex is about 100 dependent misses, or 0.4 s on this link. Only fewer misses can shorten that:
lines in place of pages, or vCPUs that move to each other. `gathering.md` does the second.
