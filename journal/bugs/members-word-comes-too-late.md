# The members' word was noted, and then not used

**Found by** a separate review of the fixes to stored data and placement.

**How it showed.** Two of five servers died, one with a replica. `stop --force` exited with 125 and left `--disk` old, although the three live members proved the view. A second try worked.

**Cause.** `stop_nodes` returned the run as it had read it before `halted_view` was saved.

**Fix.** It returns the run with that view. [The proof](../searching-the-proof.md) is unchanged.

**Cost.** None.

**Test.** `tests/defects/stored/members-word-comes-too-late`.
