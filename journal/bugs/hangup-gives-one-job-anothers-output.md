# A hangup gives one job another's output

**Found by** a separate review of the fixes to pipes and signals.

**How it showed.** Two runs write to one pipe, and a hangup ends them and their reader. `attach` of one exits with 0, and gives the 1,000 lines of the other too. The other never gives them.

**Cause.** From reading: `unread::take_back` takes all that is in the pipe, whoever wrote it.

**Fix.** No bytes are taken back from a pipe any more. Their loss is [recorded and told](hangup-loses-unread-output.md), which has the cost.

**Test.** `tests/defects/results/hangup-gives-one-job-anothers-output`.
