# A result was cut short, because its writer outlived the command

**How it showed.** `seq 2000000 > >(sort -R >out/shuffled)` exited 0 with a short result, and `> >(tac)` lost lines to a slow
reader. `exec` dropped output that came after a second of silence.

**Cause.** The runner gave such processes one second, then killed them and reported the command's status.

**Fix.** `guest/linux/runner/leftovers.c` judges the processes that are left, for a job and for `exec`. It waits while any holds
the output, a result or a file on the data disk, until every thread of the command's session is blocked with no time limit. That
is how a server or `tail -f` is told from work. The wait is bounded by `--grace`, but for time spent on a slow reader or on an
input that has ended. A wait that runs out, or a signal during it, turns a status of 0 into a failure.

Daemons are killed before filters, since one may hold the input of a `sort` open, and the wait is then repeated.

A separate review found that [timers](timed-writer-killed.md) and [other sessions](fed-writer-killed.md) were not seen.
Nor was a process that holds none of those, and [opens a result only later](late-opener-killed.md).
The runner's [dropped errors](../runner-errors.md) had a review of their own.

**Test.** `tests/defects/job/lingering-writer-killed`, and `leftovers::` in the acceptance tests.

**Cost.** A job that leaves a polling or spinning process with its output now takes `--grace` longer and exits 125, where it
exited 0. Nothing tells that from a writer that has not finished. Two workloads of `spanvm-verify` did so, and now end their loops
when the witness has ended. A job that leaves only daemons takes about 50 ms longer, and one that leaves nothing does not wait.
