# Half of three or four nodes cannot go on (open)

**How it showed.** Two of four nodes that die together end the guest, although with two parities the others hold all of it. Two of three do likewise.

**Cause.** Three nodes vote, so the two that died may be the only ones whose logs had the last commit, and its output may have left.

**Fix.** None was built. [The rule for a pair](../pairs.md) rests on every commit being in the survivor's log. Here that takes four voters or a commit that waits for every voter,
and then a takeover by two survivors whose logs differ.

It was thought through, and is not small:

- With three voters, let A and B commit an epoch or a view, and die before the entry reaches C or D. Those two have seen just what they would have if it had never been committed.
  So going back to their last commit may contradict output that has left.
- Four voters commit on three, so any two survivors have every commit between them. But they must first agree on the longer log, and no majority can elect a leader for that. The pair's rule needs no such step, since its survivor has only its own log.
- Two against two is a tie, so it needs a warrant that names two survivors, which both must honour. A third that is only cut off could then be named in a second warrant, so the rule for rivals changes too.
- The last of three nodes has no such remedy short of a commit that waits for all three, and one node cannot hold a view.

The pair's search delivers messages in order and has no election, so it would not cover this. A mistake here lets two halves go on, where today the guest ends with every disk write safe.

**Test.** In `tests/defects`, `cluster/damaged-spill-among-four` and `stalls/hung-spill-among-four` are expected failures.
