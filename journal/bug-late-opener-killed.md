# A result was missing, because its writer had not opened it yet

**This bug is still open.**

**How it showed.** `(sleep 3; echo x >out/late) &>/dev/null &` exits 0 without that result. Without the redirection it arrives.

**Cause.** The process holds no output, no result and no file on the data disk, so [the runner](bug-lingering-writer-killed.md)
takes it for a daemon.

**Fix.** None. For three seconds nothing tells it from `while sleep 3; do :; done &>/dev/null &`, and any other time would do as
well as three. So a runner that waits for one, or fails the run, does the same to every job that leaves a server with a timer and
a log of its own. That was judged worse, and not tried. Have the command `wait` for such a process.

**Test.** `tests/defects/job/late-opener-killed`, which is expected to fail.
