# A result was missing, because its writer had not opened it yet

**How it showed.** `(sleep 3; echo x >out/late) &>/dev/null &` exited 0 without that result. Without the redirection it arrived.

**Cause.** The process held no output, no result and no file on the data disk, so [the runner](lingering-writer-killed.md)
took it for a daemon, and killed it at once.

**Fix.** Only rest proves that a process will add nothing. So if a job has `--out` or `--disk`, every process that is not at rest is
waited for: for `--grace` in COMMAND's session, and for at most 10 s in another. What is still awake then fails the run, unless it is
a daemon by what it has done meanwhile, and [the kept files](brief-writer-killed.md) have stopped changing. `guest/linux/runner/leftovers.c` has the rules.
What passes for a daemon and is none [is still killed](looping-opener-killed.md).

Two bounds changed with it. Work on an input that has ended had none, so `echo | yes &` never ended. It now has 20 times the grace and
the command's own time. And the time of each look now counts, so that a busy guest does not stretch the grace.

**Test.** `tests/defects/job/late-opener-killed`, and in the acceptance tests `process_that_opens_a_result_only_later_is_waited_for`,
`background_job_that_outlasts_the_grace_fails_the_run` and `daemons_that_keep_waking_do_not_fail_the_job`.

**Cost.** These are single runs with `--out` and the default grace, on a busy machine. Each used to exit 0 at once.

| Left behind, with its output redirected | The run took | Status |
|---|---|---|
| `sleep 1000`, `sleep infinity`, `httpd`, `dropbear` | 2 s | 0 |
| a spinning loop under `setsid` | 11 s | 0 |
| `while sleep 1; do :; done`, and the same with 10 | 32 s | 0 |
| `(sleep 25; echo x >out/late)` | 27 s | 0, with the result |
| `(sleep 20; sleep 20; echo x >out/late)` | 32 s | 125 |

A loop in COMMAND's session that spins, sleeps for more than half the grace, or keeps adding to a result now gives 125 too. The
workload of `thrashing` and `overflowing` in `spanvm-verify` left one that spins, and now ends it when the witness has ended.
