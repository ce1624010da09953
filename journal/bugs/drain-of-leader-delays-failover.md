# A drain of the leader delayed a failover beyond five seconds

**How it showed.** The leader was asked to drain just after the next oldest node had died, and the guest paused for more than 5 s.

**Cause.** `assign_roles` handed the log to the dead node. The log takes no entry during a handover, which lasts 2 s if it fails, and the leader began the next at once. So the eviction could not enter it.

**Fix.** The log is not handed over while any member is silent, and a handover that is under way is called off then. Until the silence is noticed no epoch could have committed anyway.

**Test.** `tests/defects/stalls/drain-of-leader-delays-failover`, which now pauses for 1.7 s, and `drain_of_the_leader_does_not_delay_the_failover_of_its_successor` in `membership`.

**Cost.** None.
