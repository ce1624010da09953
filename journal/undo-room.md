# A store across two pages could starve

**Problem.** A home bounds an epoch's undo by making first writes wait for the next epoch. The simulator's 37th seed never finished:
10,000 epochs had committed, with two misses in each and no progress.

**Wrong guess.** Every request for a page counted against the epoch's room until the page came back, so a store that needed two pages,
and asked for each twice, could use the room up by itself. Counting a page once is right, and was kept, but the seed still hung, and so
did 20 of the next 2,000.

**Cause.** The ledger's handovers showed it. A misaligned store gets its first page, and its second must wait for the next epoch. The cut
that admits the second takes away the first, which then finds the new epoch already filled by the other waiters. The two pages alternate
for ever. It needs more waiting stores than room, which the simulator's tiny budgets reach easily, and 2,048 vCPUs could reach too.

**Options.** Reserve a waiting page's neighbours along with it: this fails where the two pages have different homes. Let pinned pages stay
writable across a cut: this breaks the rule that a page's bytes belong to one epoch. Or let the second page overdraw the room, which is at
most one page for each store that has been admitted.

**Chosen: the overdraft.** A vCPU that misses twice for writing at the same instruction marks its request. All 2,000 seeds then passed, unchanged.
