# A detached job's `attach` skipped what a dead reader had left

**Found by** a separate review of the fixes to pipes and signals.

**How it showed.** The reader of `attach` died with a full pipe. The next `attach` went on after those bytes, and exited with 0.

**Cause.** A broken pipe with no signal to the client was taken for a reader that had not wanted the rest, as with `less`. A reader that crashes looks the same.

**Fix.** That exception is gone, so the loss is [recorded and told](hangup-loses-unread-output.md) like any other.

**Cost.** After `attach | less` is quit early, later ones end with 125 for 0, and the logs stay until `spanvm rm`. `logs` has all of the output.

**Test.** `tests/defects/results/dead-reader-hides-a-gap`. `unread-errors-land-in-stdout` now asks for the 125, where it took 0 for granted.
