# A writer that waited for a timer was killed, and the run exited 0

**How it showed.** A program outlived its command, held its stdout, and waited three seconds for an `alarm` or a `timerfd`. Its
output never came.

**Cause.** [The runner](lingering-writer-killed.md) knew only the time limits that are arguments of a system call.

**Fix.** A process that holds a running `timerfd` is not at rest. `/proc/timer_list` shows whether any alarm or POSIX timer is set, but not
whose it is. While one is, no sleeping process of a job is at rest, nor one of `exec` that would catch SIGALRM. That covers an alarm
that is to break a `read`, an `accept` or a `wait`.

**Test.** `tests/defects/job/timed-writer-killed`.

**Cost.** A job that leaves such a process with its output, as `timeout 600 server &` does, takes `--grace` longer and exits 125.
One daemon's alarm makes the others wait for the grace too.
