# A job's last output was lost in a power cut just after it had ended

**How it showed.** After the cut, `attach` of a detached job exited 0 without the last lines.

**Cause.** The job counted as over once its output had been written. The guest was ended, and the status recorded, while the last
sync was still being put off.

**Fix.** The job is told of output only when that is synced, so the guest is not told to power off before then. Syncs are no
longer put off once the guest has given the exit status. A console's output is synced when the guest halts, and `attach` of a
detached job syncs its own files before it exits.

**Test.** `tests/defects/job/output-not-synced-at-exit`.

**Cost.** The end of a run waits for one more sync of each file, and one of [the ledger](stdout-after-power-loss.md).
