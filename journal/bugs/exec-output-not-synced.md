# `exec` exited 0 although its output had not reached its file

**How it showed.** With a file on stdout whose disk fails a write only at the sync, or with a stdout that is open for reading, `exec` exited 0. `--summary` and the cluster file of `init` were not synced either, and `attach` of a detached job exited 0 if its summary could not be written at all.

**Cause.** Only [a job's own output](output-not-synced-at-exit.md) was synced. The standard library drops what it cannot write for `EBADF`.

**Fix.** `exec` writes to the descriptors itself, waits for one that does not block, and syncs each that it has used before it exits. The two files are synced with their folders, and a summary that fails puts 125 on record in place of 0.

**Test.** `exec_has_not_succeeded_until_its_output_is_written_and_synced`, `summary_and_cluster_file_are_synced` and `job_whose_summary_could_not_be_written_has_not_succeeded`.

**Cost.** One sync for each such file. It was not measured.
