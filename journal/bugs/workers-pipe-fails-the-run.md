# A job that leaves a server with workers, and a daemon, exits 125

**How it showed.** As in [self-pipe-fails-the-run](self-pipe-fails-the-run.md), but the server shares its pipe with a worker.

**Cause.** The pipe counts as a feed, so every session is waited for, and no process can be a daemon. So does a pair of sockets.

**Tried.** To pass over holders that are writers themselves was tried, and the script then passes. But each worker must be held against every other: a job that left 128 took 6.6 s in place of 1.9, and one that left 384 took 35 s in place of 2.9.
It does nothing for sockets, or for workers whose output goes elsewhere. It was not kept.

**Fix.** [The runner no longer guesses](../whole-answers.md). What outlasts the grace gives 125, and `--kill-leftovers` says that it does not matter.

**Test.** `tests/defects/job/workers-pipe-fails-the-run`.
