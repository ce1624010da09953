# `exec --tty` never ends if its piped input lacks a last newline

**Found by** a separate review of the changes to the client.

**How it showed.** `printf abc | spanvm exec --tty -- wc` waited for good. So does a whole line that is piped to the shell of `exec --tty`, which was not traced.

**Cause.** From reading: the runner's `pump_input` writes one Ctrl-D at the end. After part of a line, that only hands the part over.

**Fix.** None yet.

**Test.** `tests/defects/results/terminal-misses-the-end-of-a-pipe`.
