# A result is missing, because its writer looked like a daemon for as long as it was watched

**This bug is still open.**

**How it showed.** With `--grace 4`, `(for _ in {1..60}; do sleep 1; done; echo x >out/late) &>/dev/null &` exits 0 without that result.

**Cause.** It is what is left of [the late opener](bug-late-opener-killed.md). The same holds for a process that has left COMMAND's
session and takes more than 10 s, and for one that listens on a socket until after the grace.

**Fix.** Watching for the whole grace was tried, and kept: it mends every case that ends within that time, or shows in it that it is no
daemon. For the rest none is possible. Until the grace ends, this loop makes the same system calls as `while sleep 1; do :; done`, and
to tell whether a loop will end is the halting problem. So the runner must fail both or neither, and to fail both would fail every job
that leaves a server with a timer. Have the command `wait` for such a process.

**Test.** `tests/defects/job/looping-opener-killed`, which is expected to fail.
