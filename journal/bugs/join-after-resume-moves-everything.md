# The first join after a resume moves nearly all memory, and leaves it on disk

**This bug is open.** It was found by a separate review of plans, room and parities.

**How it showed.** On ten tight nodes the first was restarted, the guest was suspended and resumed, and another was restarted. Then 324 MiB were on disk and 94 in RAM, for good.
Memory took 161 MiB of a folder, where `plan` names 61. Without the suspension nothing was on disk.

**Cause.** From reading: `Planner::new` takes the members, in order, for the owners of the NUMA nodes, and a snapshot does not keep the true ones.
After a replacement that order is shifted, so the next plan gives each node its neighbour's slabs.

**Fix.** None was tried.

**Test.** `tests/defects/protection/join-after-resume-moves-everything`, an expected failure.
