# A job that leaves a polling server with its output exits 125

**How it showed.** A server that polls with a time limit is left behind, and holds the command's output. The run takes the whole grace
and exits 125, with its results and a line that says why. So does a loop that holds the output. With `--out` or `--disk`, so does one that
holds nothing, if it spins or sleeps for more than half the grace, as `while sleep 60; do date >>/tmp/log; done &>/dev/null &` does.

**Cause.** They wake on a timer, so [the runner](lingering-writer-killed.md) cannot tell them from writers that have not finished.

**Tried.** `tail -f /dev/null` did the same, and is mended: it is known by its arguments, and is at rest. To take a writer for a daemon if it
listens on a socket and keeps waking was tried. It [lost output with status 0](polling-writer-killed.md), which is worse, and was undone.
For as long as they are watched, the two programs make the same system calls, so no rule passes one and fails the other.

**Fix.** [The runner no longer guesses](../whole-answers.md). What outlasts the grace gives 125, and `--kill-leftovers` says that it does not matter.

**Test.** `tests/defects/job/polling-server-fails-the-run`.
