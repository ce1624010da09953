# Damage lay unread in a spill file, and the next loss ended the guest

**How it showed.** A node's spill file was damaged under an idle guest. Ten seconds later another node was killed. The rebuild read the file, the first node stopped too, and the guest was lost.

**Cause.** A page was checked only when it was used, and a rebuild is the first use of most parity.

**Fix.** Each node checks its file in the background, as replicas are checked. It [mends what it can](little-damage-in-a-rebuild.md), and stops for the rest only while the guest is protected and no member is late, so the others rebuild it.

**Test.** `tests/defects/cluster/damaged-spill-then-one-loss`, and `scrub_finds_damage_that_nothing_reads_and_stops_only_if_it_may` in `memory`.

**Cost.** A thread, and 2.5 MiB/s of reads on a node that has spilled. A pass takes 7 minutes for each GiB, and [damage that is newer than that](damaged-spill-in-a-rebuild.md) can still be missed.
