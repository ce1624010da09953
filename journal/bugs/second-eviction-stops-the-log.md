# A second eviction among four nodes stops the log

**This bug is open.**

**Who found it.** The simulator's `--faults second-parity --frames few --seed 32`.

**How it showed.** One node was paused, a second was to be drained, and a third was cut off. The first and third were evicted with no commit between, and the other two never committed again.

**Cause.** Not traced. The second eviction may leave the log's voters without a majority.

**Fix.** None was tried.

**Test.** `expected_failure_guest_goes_on_after_two_evictions_in_turn` in the simulator. `two_parities_hold_with_few_frames` has the seeds before it.
