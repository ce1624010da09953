# `exec` never moves its stdin in a guest of f15e914

**Found by** a separate review of the fixes to pipes and signals.

**How it showed.** In a guest that f15e914 suspended, `{ spanvm exec -- cat; cat; } <file` gives the file twice, with status 0. f15e914 gave it once.

**Cause.** From reading: that runner does not say how much COMMAND has read, and the file now moves only by that count.

**Fix.** With no count, the file moves past all that was taken, as it did in f15e914. That includes what COMMAND never read.

**Test.** `tests/defects/released/exec-rereads-a-file-in-an-older-guest`.
