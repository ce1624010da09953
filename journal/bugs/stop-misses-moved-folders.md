# Only `resume` finds folders that have moved

**Found by** a separate review of backups, moves and Slurm.

**How it shows.** The folders of a suspended guest move to servers with new addresses. `stop`, `cp` and `recover-disk` are given the new `--config` beside `--state`. They exit with 125, say that no node has the disk, and offer `rm --force`, while all replicas answer. Nothing is lost unless that offer is taken.

**Cause.** With `--state`, `target` in the command line drops the addresses and the key, and `recover-disk` never reads them.

**Fix.** Every command that acts on a state folder also calls the addresses that are named beside it, and `recover-disk` takes `--cluster` and `--config`.
A cluster with another key is ignored as before, since its nodes would count as silent members.

**Cost.** None.

**Test.** `tests/defects/stored/stop-misses-moved-folders`.
