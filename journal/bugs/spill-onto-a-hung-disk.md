# A loss beside a hung disk freezes a guest that must spill

**How it showed.** A node's file system was frozen, and another node was killed. The guest stayed frozen until that file system answered, and then went on unharmed.

**Cause.** A hung disk still reports room, so the failover gave its node more than fits in memory, and its workers blocked on the spill file.

**Fix.** [A claim](disk-fills-before-its-claim.md) that has no answer in 3 s has failed, and its node has no room until the disk answers. The guest runs meanwhile, unprotected.

**Test.** `tests/defects/stalls/spill-onto-a-hung-disk`, and `room_that_goes_just_before_a_failover_costs_only_the_new_parity` in `membership`.

**Cost.** As in that account.

**What is left.** A node that has pages on a disk, or has met its claim, still hangs with it. If the guest cannot spare that node, it is [frozen until the disk answers](hung-disk-with-spilled-pages.md).
