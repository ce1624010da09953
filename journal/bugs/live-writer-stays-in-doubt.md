# A writer that has outlived a hangup stays in doubt

It was found by a separate review of the fixes to jobs, routes and Slurm.

**How it showed.** A client was hung up, and the next attached at once with the same pipe. It was killed 13 s later, with the writer still at work. After the writer had ended well, a third client was refused that pipe, with 125. `--new-stdin` is the way out that it names.

**Cause.** `Stdin::claim` keeps the mark of doubt if the signal was under 10 s ago, and nothing removes it when the writer outlives that time.

**Fix.** A client that inherits the doubt ends it when the ten seconds are over, if the pipe is still open and no new signal has come.

**Cost.** One thread, for ten seconds.

**Test.** `tests/defects/results/live-writer-stays-in-doubt`.
