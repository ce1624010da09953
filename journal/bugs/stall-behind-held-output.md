# A spread guest's wait can span two failovers

**This bug is open,** and narrower than it was.

**How it showed.** In [the outside check](../seventh-check.md). Where a second node was killed as soon as a spread guest was protected, one wait spanned both failovers, and took 5.2 to 5.9 s,
although neither paused the output for more than 3.2.

**Cause.** It came with [the hold](stdout-while-unprotected.md), which hurried the repair from a view's third epoch. That starved the guest's misses, so it was protected after 0.4 s, before it had answered
anything. The second loss then emptied its caches again. No stream was full: a vCPU that seemed to stand still behind the hold really was waiting for pages.

Other waits were put down to the hold, in `crowd`, `spilled` and `default`. Most had begun 2 to 4 s before the fault, and have [a cause of their own](kernel-waits-behind-programs.md).

**Fix.** In part.

- The guest catches up first, behind the hold, so that protection releases its answers and a second loss begins a new wait. The repair's turn comes once the guest has hardly waited for 100 ms,
  or when no time is to spare: it keeps a second, 16 commits, and what it would take at 15,000 pages a second. So a large repair begins at once, as does that of a kernel without programs.
- Gathered vCPUs do not follow room in a view's first 3 s. They had often moved in the midst of a hold, to a second cold cache.

| A spread guest, with a second kill as soon as it is protected | The longest wait over each pair of kills, s |
|---|---|
| With no hold | 2.4, 3.0, 2.6, 2.8 |
| With the repair first | 4.7, **5.2**, **5.7**, 4.8 |
| With the guest first | 3.1, 3.2, 3.2, **5.7** |

**What is left.** A guest that fights over pages may not catch up in the 0.9 s that can be spared. Two silences, and the first hold, are then 4.5 s already, so a second hold that counted from the first pause
would lose protection and still be late. Longer epochs during the hold were worse, and lost 7 holds of 29. The dirty limit during the grace had no such wait in four pairs, but as many guests that had not caught up.

**Test.** `tests/defects/stalls/stall-behind-held-output`, an expected failure. `a_busy_guest_catches_up_first_for_as_long_as_the_repair_can_spare` and
`gathered_vcpus_do_not_follow_room_while_a_failovers_pause_may_last` have the parts.

**A separate review** asked whether the shorter repair lets output go unprotected more often. It ran a guest of 192 MiB beside one on an older build, on the same cores. With three such guests on four cores,
3 holds of 24 were given up before, and none of 24 after. With two guests and four busy loops on two cores, it was 24 of 35 before, and 27 of 36 after, most of them within 2.7 s of the loss.

**Cost.** After a loss, a small and busy Linux shows its first output, and is protected, about 0.6 s later, and an idle one 0.1 s. A hub may get the vCPUs up to 3 s later.

**It is wider than its script.** [A later check](../eighth-check.md#after-the-fixes-that-followed) had a gathered guest wait 6.4 s over two losses, and a spread one 5 to 15 s around single faults. Those were not traced.

A separate review saw it with one loss on a narrow link. Five nodes shared four cores and 15 MB/s on a busy machine, and the guest had spilled memory and reported each of its writes to a disk.
Its output paused for 3.6 to 6.5 s around five losses, and for up to 7.7 s if the devices' disk filled too. With 65 MB/s and both faults, it was 3.3 to 5.0 s. Those were not traced either.
