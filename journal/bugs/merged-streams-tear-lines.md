# With `2>&1`, lines are torn

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** A job wrote whole lines to stdout and stderr, each in one write. In the merged log, 16 to 29 of 22,000 were broken by lines of the other stream. Their order was not kept either.

**Cause.** The two streams have pipes and ports of their own, and are passed on in pieces that end anywhere, even if both have one target.

**Fix.** None was tried.

**Test.** `tests/defects/results/merged-streams-tear-lines`, an expected failure.
