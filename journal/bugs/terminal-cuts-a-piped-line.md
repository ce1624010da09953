# `exec --tty` cut a long piped line

**Found by** a separate review of the clients and connectors.

**How it showed.** The command got 4,096 of 5,001 bytes, with status 0.

**Cause.** Linux's terminal drops the rest of a line while it gathers lines.

**Fix.** `exec` exits with 125 before it gives such a line to a terminal in that mode.

**Cost.** Pasting such a line into `cat` ends the `exec` too.

**Test.** `tests/defects/results/terminal-cuts-a-piped-line`.
