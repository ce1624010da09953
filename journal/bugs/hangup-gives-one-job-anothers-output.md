# A hangup gives one job another's output

**Found by** a separate review of the fixes to pipes and signals.

**How it shows.** Two runs write to one pipe, and a hangup ends them and their reader. `attach` of one exits with 0, and gives the 1,000 lines of the other too. The other never gives them.

**Cause.** From reading: `unread::take_back` takes all that is in the pipe, whoever wrote it.

**Still open.** The client could keep the last bytes that it wrote, and save the pipe's only if they match.

**Test.** `tests/defects/results/hangup-gives-one-job-anothers-output`, which is expected to fail.
