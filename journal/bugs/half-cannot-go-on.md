# Half of three or four nodes cannot go on (open)

**How it showed.** Two of four nodes that die together end the guest, although with two parities the others hold all of it. Two of three do likewise.

**Cause.** Three nodes vote, so the two that died may be the only ones whose logs had the last commit, and its output may have left.

**Fix.** None was built. [The rule for a pair](../pairs.md) rests on every commit being in the survivor's log. Here that takes four voters or a commit that waits for every voter,
and then a takeover by two survivors whose logs differ.

**Test.** In `tests/defects`, `cluster/damaged-spill-among-four` and `stalls/hung-spill-among-four` are expected failures.
