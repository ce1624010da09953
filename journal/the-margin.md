# No plan lowers a guest's protection

**The problem.** A separate review lost guests that `status` had said would survive. Each time a plan had dropped parity that still protected the guest: to make room
for new parity, or because one member had no room for a share. Four places could do so, and each had its own reason.

**Options.**

- The ledger could reject a plan that lowers `survives`. But a joiner comes in with its plan, so it would wait for ever, and keep all later joiners out. This was not built.
- The gate could close while parity is swapped. That saves the output, and not the guest. This was not built.
- One number, the *margin*, is the fewest complete parities that any slab has. A batch that would lower it does not fit, like one that lacks room, so a smaller one is tried, down to none.
  Spare parity is dropped only at a margin of zero. This was chosen.

A drain may go from two to one, if the members that stay cannot have two, and the history says so. Three members may do so too, since they survive only one loss.
The ledger asserts the rule for each planned view and each failover. It does so only in tests and the simulator, because all members would fail together.

**What the random test found.** `as_many_nodes_as_the_status_says_can_die_at_any_moment` never ended on its first seed. A drain's partial step gave parity back to the emptied leaver,
the next step took it away, and the check of the drain planned for ever. A partial step of a drain must now move a slab. The test then ran 117 seeds without a loss, and keeps 24.

**The cost.** New parity must fit beside the spare parity. A cluster that is too tight for that stays at `survives` 1, even with a replacement, until it gets more room.
