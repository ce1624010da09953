# Runs side by side swallow the list of a `while read` loop

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** A loop that keeps two runs going ran one sample of five. Every status was 0, and nothing was said.

**Cause.** Reading ahead moves the position that the client shares with the shell, and `read_ahead::give_back` puts it back only when the job ends.

**Fix.** None was tried.

**Test.** `tests/defects/results/parallel-runs-swallow-the-list`, an expected failure.
