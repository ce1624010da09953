# `list` left out a run that it could not read

**How it showed.** With a fault in reading `run.json`, or the folder of links, `list` exited 0 without the run and without a word. If the record was damaged or access was denied, it also removed the run's link, and so never showed it again.

**Cause.** An error was taken for an absence.

**Fix.** Such a run is listed as `unknown`, with its id and folder, and the reason goes to stderr. Its link stays. A fault in reading the folder of runs or of links ends `list` with 125.

**Test.** `list_does_not_forget_a_run_that_it_could_not_read`.

**Cost.** In `--json`, such a run has `null` for `keeps_disk`, and its `began` and `command` are empty.

A state folder on a file system that is not mounted [lost its link too](unmounted-folder-forgotten.md).
