# `exec` into `head` swallows the list of a `while read` loop

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** A loop over `spanvm exec … | head -1` ran for one name of three, and nothing was said. `exec --tty` swallows the list too.

**Cause.** `converse` gives stdin back only at the record of the exit, and returns before that at a broken pipe. The input of a terminal is not counted.

**Fix.** None was tried.

**Test.** `tests/defects/results/exec-into-head-swallows-the-list`, an expected failure.
