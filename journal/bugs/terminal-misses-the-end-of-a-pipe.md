# `exec --tty` never ended behind an unfinished line

**Found by** a separate review of the changes to the client.

**How it showed.** `printf abc | spanvm exec --tty -- wc` waited for ever.

**Cause.** The runner typed one Ctrl-D for the end of the input. In an unfinished line that only hands the line over.

**Fix.** It types two there.

**Cost.** None. Images must be built again to get it.

**Test.** `tests/defects/results/terminal-misses-the-end-of-a-pipe`.
