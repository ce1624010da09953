# A guest stays frozen for over five seconds after the mending, if a node has died during the freeze

**How it showed.** In 7 of 18,570 fresh seeds of the simulator, a vCPU waited 5.1 to 5.4 s after the last fault. In the five that were read, a node had been lost while another was away, and the new view came 4.8 to 5.1 s after that one's return.
One is `spanvm-sim --work sweeping --cores unequal --lines eager --seed 1031163824`. [The outside check](../eighth-check.md) once saw 5.1 s too, but its view came sooner.

**Cause.** The node that returns reads the dead one's last heartbeats, which say that it is silent itself. It believes and relays that until the dead node has been silent to it for 1.6 s. So the trouble counts as wider for that long,
and only then does [the grace of 3.4 s](slow-thaw.md) begin.

**What was tried.** A report was believed only while its sender had been heard within 0.6 s. The test's eviction then came after 3.94 s in place of 4.9, and the membership's other tests passed. It was not kept: a heartbeat may be a second late,
so a node could then thaw in the midst of a real trouble, and that was not tried on real nodes.

**Fix.** Each heartbeat echoes the last that its sender had heard from this node. A report whose echo is from before this node woke keeps it frozen, as before. But it is not relayed, and does not renew the grace.

**Test.** `member_that_dies_in_a_freeze_is_replaced_well_within_five_seconds_of_its_end` in `crates/protocol/membership/tests/cluster/freeze.rs`.

**Cost.** A slow returner can be evicted up to 1.6 s sooner, though never before its 3.4 s.

**Limit.** Only a pause is seen as a waking. Last words that arrive when a cut heals are still relayed, which takes a dead process on a host that still runs. That was not tried.
