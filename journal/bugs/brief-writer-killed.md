# A file on `--disk` or a result was cut short with status 0, while a loop kept adding to it

**How it showed.** `while sleep 1; do echo >>/mnt/log; done &>/dev/null &` was killed after the grace, and the run exited 0. So was a
loop that wrote to `/dev/vdb` itself, and one that added to a result every ten seconds.

**Cause.** Such a loop is seldom seen with the file open, so [the runner](late-opener-killed.md) asks whether files have changed. It
asked only about the results, and only about the last five seconds, although a daemon may sleep for half the grace.

**Fix.** It also looks at the disks and at the file systems that are mounted from them, and back over half the grace.

**Test.** `tests/defects/job/brief-writer-killed`.

**Cost.** One walk over the data disk's files, if a daemon is still awake when its time is up. That was not measured. A job that leaves
such a daemon, and another process that writes a kept file in the second half of the grace, gives 125.
