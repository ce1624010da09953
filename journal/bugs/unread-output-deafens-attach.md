# Saved output makes `attach` deaf to signals

**Found by** a separate review of the fixes to pipes and signals.

**How it showed.** `attach` writes what a hangup saved to a slow pipe that is partly full. Neither a hangup nor two SIGTERMs end it.

**Cause.** From reading: `open_outlets` writes those bytes on the thread that is to heed the signals, before it begins to.

**Fix.** No bytes are taken back from a pipe any more. Their loss is [recorded and told](hangup-loses-unread-output.md), which has the cost.

**Test.** `tests/defects/results/unread-output-deafens-attach`.
