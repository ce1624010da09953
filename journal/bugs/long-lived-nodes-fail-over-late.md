# After thirty joins, four nodes failed over as slowly as a large cluster

**How it showed.** A fifth server joined and was drained thirty times. The loss of large packets to one of the four then stopped the guest for more than 5 s.

**Cause.** The transport counted every peer that it had ever met. With 32 or more it called a lane stuck only after 5 s, and not after 0.8, since a lane may then wait behind thousands of handshakes. So a cluster that really has 33 nodes broke the promise too.

**Fix.** Only peers that were added and not removed count. And among many, only a lane that has never been connected is spared the rule of 0.8 s.

**Test.** `tests/defects/stalls/long-lived-nodes-fail-over-late`, which now pauses for 2.7 s. In `transport`: `peers_that_were_removed_do_not_count_as_many` and `lane_that_stands_still_is_stuck_as_soon_among_many_peers`.

**Cost.** A node of a large cluster that sends heartbeats and reads nothing of a lane for 2.4 s now freezes the guest meanwhile, as in a small one.
