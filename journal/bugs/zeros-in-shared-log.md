# A log had zeros where the client's notice had been

**How it showed.** With `>>log 2>&1`, the client told of a lost node, and then its machine lost power. `attach` exited 0, and the
log had 199 zeros between two of the job's lines. A detached job's `stderr.log` had the same.

**Cause.** The file's new size was on the disk, and the notice was not. [The ledger](stdout-after-power-loss.md) repairs only
the job's bytes, which the guest still has.

**Fix.** A notice that goes to a file is written with `RWF_DSYNC`, so the one call also puts it on the disk.

A loss of power during that call has [its own mend](zeros-in-a-notice.md). No client can restore what another program wrote to the file and did not sync.

**Test.** `tests/defects/job/zeros-in-shared-log`.

**Cost.** One sync for each notice that goes to a file. Not measured. A run in which nothing goes wrong has no notices.
