# Runs side by side swallow the list of a `while read` loop

It was found by a separate review of pipes, signals and containers.

**How it showed.** A loop that keeps two runs going ran one sample of five. Every status was 0, and nothing was said.

**Cause.** Reading ahead moves the position that the client shares with the shell, and `read_ahead::give_back` puts it back only when the job ends.

**Fix.** A file is read by `pread`, and its position moves once, when the command has ended, past what that has read. The lock on the position has gone.

**Cost.** A client that leaves early no longer moves the file. The next one never relied on that: it goes by the recorded offset.

**Test.** `tests/defects/results/parallel-runs-swallow-the-list`.
