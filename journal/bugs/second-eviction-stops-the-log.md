# A second eviction among four nodes stopped the log

**Who found it.** The simulator's `--faults second-parity --frames few --seed 32`.

**How it showed.** One node was paused and another was cut off. Both were evicted with no commit between, and the other two stayed `recovering` for good.

**Cause.** Nodes 1, 2 and 3 voted. Node 3 was evicted, and its vote could not be taken away while node 1 was cut off. `Log::can_spare` still counted it among the
living, so the leader proposed to evict node 1 too. When node 1 came back, it committed its own eviction and left. That left the voters 1 and 2, and no majority.

**Fix.** A voter that has left counts as lost. The majority is checked when an eviction is proposed, and again where it stands in the log.

**Test.** `guest_goes_on_after_two_evictions_in_turn` in the simulator.

**Cost.** None. The guest stays frozen until the second node is back, as it did before.
