# `exec` swallowed a list in silence where the guest does not count its input

**Found by** a separate review of the fixes to pipes and signals.

**How it showed.** A `while read` loop over `exec --tty`, or over any `exec` in a guest that f15e914 suspended, ran for one name, and nothing was said.

**Cause.** With no count, [all that was taken passes for read](exec-rereads-a-file-in-an-older-guest.md).

**Fix.** A line on stderr then tells of those bytes, unless stdin is a terminal. The list is still taken: leaving the file where it was gave its bytes twice, and a status of 125 would fail every `exec -- wc <file` in such a guest.

**Cost.** The line comes even if the command has read everything.

**Test.** `tests/defects/results/uncounted-exec-swallows-the-list`, with `--tty`. An older guest takes the same branch.
