# One SIGTERM after two deaths loses the guest

**Who found it.** A separate review of the operator's tools.

**How it showed.** Two of five nodes died, and a survivor got SIGTERM while the guest was frozen. Neither new nodes nor `evict` could then let it go on.

**Cause.** The number of voters went by the members that were staying. The drain made those four, so the leader set about going down to three voters, and took the vote of a live one first. Two of the remaining four were dead.

**Fix.** The number goes by the view's members, so one of five votes until it has left. It still hands the lead over first. The leader also proposes no eviction that would leave the log without a majority.
To refuse a drain in a freeze would not do: two deaths take over a second to be noticed.

**Cost.** None that is known. `survives` now stays 2 for most of a drain on five nodes.

**Test.** `tests/defects/protection/sigterm-after-two-losses-loses-the-guest`, and `drain_that_is_asked_for_after_two_deaths_costs_no_majority` in `membership`.
