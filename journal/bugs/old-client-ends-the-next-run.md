# A client ends the next run under its folder's name

**This bug is open.** It was found by a separate review of the changes to the operator's tools.

**How it showed.** A state folder was renamed under a running job, and a second run began under the old name. When the first job ended, its client killed the second run's nodes and deleted their replicas, with the synced results.
It exited with 0, and its own `--disk` was never written back. The second guest dies too if the first folder was removed, or the first run is on a cluster. It breaks P43 and P128. f15e914 does the same.

**Cause.** From reading: the lock stays with the folder, but every file is opened by its path. `ending::end`, `set_holds_results` and `LocalNodes::kill` read `run.json` and the nodes' folders again, and none compares the run's id with the client's own.

**Test.** `tests/defects/stored/old-client-ends-the-next-run`.
