# `cp` gave a mixture of two versions of a file

**Found by** a separate review of the manual's warnings.

**How it showed.** A file that the job rewrote meanwhile had its old start and its new end, with status 0.

**Cause.** The guest read it once.

**Fix.** The guest reads what it has sent once more, and sends the file anew if that differs. After three tries `cp` exits with 125. Times of change would miss writes through a mapping, and refuse a log that only grows.

**Cost.** The guest reads each file twice for `cp`.

**Test.** `tests/defects/results/cp-mixes-two-versions`.
