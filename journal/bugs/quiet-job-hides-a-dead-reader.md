# A quiet job hid its dead reader

**Found by** a separate review of the changes to the client.

**How it showed.** The reader of a detached job's `attach` died with bytes in its pipe, and the job wrote no more. The next `attach` exited with 0, although 277 of 1,000 lines had been read.

**Cause.** Only a failed write made `attach` look for such bytes.

**Fix.** It looks whenever it leaves. At the job's end it does not wait for a reader that lives.

**Cost.** That `attach` still exits with the job's status, as a local command does whose reader has left, and the next run may remove the logs. Later ones tell of the gap, and give 125 for 0.

**Test.** `tests/defects/results/quiet-job-hides-a-dead-reader`.
