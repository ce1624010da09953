# `exec` into `head` swallows the list of a `while read` loop

It was found by a separate review of pipes, signals and containers.

**How it showed.** A loop over `spanvm exec … | head -1` ran for one name of three, and nothing was said. `exec --tty` swallows the list too.

**Cause.** `converse` gives stdin back only at the record of the exit, and returns before that at a broken pipe. The input of a terminal is not counted.

**Fix.** As for [runs side by side](parallel-runs-swallow-the-list.md): a file does not move unless the guest has said how much was read. At a broken pipe, a line tells of the bytes that were taken from any other source.

**Cost.** After a broken pipe, a file stays where it was even if the command has read some.

**Test.** `tests/defects/results/exec-into-head-swallows-the-list`.

**Left.** A terminal cannot count its input, so `exec --tty` [tells of all that it took](uncounted-exec-swallows-the-list.md).
