# A dead reader goes unnoticed if a detached job writes no more

**Found by** a separate review of the changes to the client.

**How it showed.** The reader of `attach` died with bytes in its pipe, and the job ended later without another line. Both that `attach` and the next exited with 0 and said nothing, with 277 of 1,000 lines read.

**Cause.** From reading: `detach::attach` [looks at its pipes](dead-reader-hides-a-gap.md) only after an error, a hangup or a suspension. With no further write there is no error, and it releases the logs.

**Fix.** None yet.

**Test.** `tests/defects/results/quiet-job-hides-a-dead-reader`.
