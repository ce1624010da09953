# `cp` stops at a file that is being rewritten

**Found by** a separate review of pipes, signals and containers.

**How it showed.** A job kept rewriting two files in a folder. `cp` exited with 125 at the first, and had fetched 40 of 80 finished files.

**Cause.** The runner gave up the whole fetch.

**Fix.** It leaves such a file out, goes on, and fails at the end with the first one's name and their count.

**Cost.** None.

**Test.** `tests/defects/results/rewritten-file-stops-cp`.
