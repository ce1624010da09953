# `exec` never moves its stdin in a guest of f15e914

**Found by** a separate review of the fixes to pipes and signals.

**How it shows.** In a guest that f15e914 suspended, `{ spanvm exec -- cat; cat; } <file` gives the file twice, with status 0. f15e914 gave it once.

**Cause.** From reading: that runner does not say how much COMMAND has read, and the file now moves only by that count.

**Still open.** With no count, the file could move past all that was taken, as it used to.

**Test.** `tests/defects/released/exec-rereads-a-file-in-an-older-guest`, which is expected to fail.
