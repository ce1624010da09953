# The first join after a resume moves nearly all memory, and leaves it on disk

**Who found it.** A separate review of plans, room and parities.

**How it showed.** On ten tight nodes the first was restarted, the guest was suspended and resumed, and another was restarted. Then 324 MiB were on disk and 94 in RAM, for good.
Memory took 161 MiB of a folder, where `plan` names 61. Without the suspension nothing was on disk.

**Cause.** From reading: `Planner::new` takes the members, in order, for the owners of the NUMA nodes, and a snapshot does not keep the true ones.
After a replacement that order is shifted, so the next plan gives each node its neighbour's slabs.

**Fix.** A resumed planner tries its members, with any hub first, as the owners. If that would move a slab, it is wrong, and from then on slabs and vCPUs move only to even the load.
That needs nothing stored, so it holds for older snapshots too.

**Test.** `tests/defects/protection/join-after-resume-moves-everything`.

**Cost.** In such a guest, a replacement gets an even share, which need not be the NUMA node that was lost.
