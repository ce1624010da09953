# A bad plan would end every node, or lower protection unseen

**Who found it.** A separate review of the design.

**How it showed.** Only from reading. No way to such a plan is known.

**Cause.** All members apply the same entry, so all would fail the same assertion. The check of the margin was therefore only in debug builds.

**Fix.** The ledger checks each planned view. If it is missing, unsound or less protected, the guest goes on as it was, and the history says why.
The assertions within the planner and the failover remain.

**Cost.** One check of each planned view.

**Test.** `bad_plan_is_void_and_leaves_the_guest_as_it_was` in `membership`.
