# One server that kept crashing froze the guest for good

**How it showed.** A server crashed every two seconds while its memory was being rebuilt, and was restarted each time. When the rebuild ended, the guest froze.

**Cause.** Each life was admitted at once, and then waited for the next planned view, dead or not. That view took in two dead lives, and two silent members cannot be evicted.

**Fix.** One applicant is admitted at a time, and only when its view can follow at once: memory is whole, and no move is being prepared. It must ask again for
that, which a dead one does not. Any other view cancels the admission. The next joiner waits until this one has its share, so two different joiners that die
together cost one failover.

**Test.** `tests/defects/cluster/flapping-node-freezes`. In `membership`: `joiners_that_died_while_they_waited_for_a_rebuild_never_become_members` and
`two_joiners_that_die_together_before_either_has_a_slab_are_survived`.

**Cost.** Nodes that come together are now taken in by one move each, where they shared one. Going from four nodes to ten thus moves about 85% of
the guest's memory, and not 60%. That is arithmetic, and was not measured.

**What is left.** A planned view is put off for three seconds after a failover, so the one joiner that has been admitted can die before its view. It is then
evicted as a newcomer, which costs another failover. In one run of the outside check's `churn`, four such failovers undid 1.46 s, 5 ms, 363 ms and 2 ms. To admit nobody
for those seconds would not help, since the life that is then admitted dies as a member, which undoes 1.6 s. A stream that stood still for 9.3 s in that run
began to before the first of them, and [had another cause](streams-wait-out-backoff.md).

**Since then,** the leader withdraws an admitted joiner after 1.6 s of silence, where it waited for 5. `joiner_that_dies_while_its_view_is_put_off_costs_no_failover` shows it. A joiner that is paused for so long just then must apply anew.
One that dies less than 1.6 s before its view cannot yet be told from a live one, and costs the failover that it would have cost as a member.
