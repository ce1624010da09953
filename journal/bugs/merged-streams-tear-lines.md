# With `2>&1`, lines are torn

It was found by a separate review of pipes, signals and containers.

**How it showed.** A job wrote whole lines to stdout and stderr, each in one write. In the merged log, 16 to 29 of 22,000 were broken by lines of the other stream. Their order was not kept either.

**Cause.** The two streams have pipes and ports of their own, and are passed on in pieces that end anywhere, even if both have one target.

**Fix.** If stdout and stderr are one file, pipe or socket when `run` or `exec` starts, the command gets one pipe for both. That keeps their order too.

**Cost.** A later client gets both on stdout, however it is redirected. A terminal and a detached job keep two streams, so that `attach >file` gets only results. An image must be built again.

**Test.** `tests/defects/results/merged-streams-tear-lines`.
