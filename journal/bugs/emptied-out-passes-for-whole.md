# A run exited 0 with only the later part of its results

**How it showed.** A client ended among the results. Before the next one attached, `--out` was emptied, or its file system was not mounted. If the replay began between two files, `attach` wrote the rest and exited 0: with 1,700 of 4,000 small files, in three runs of four.

**Cause.** The guest forgets results once they are synced, and only a file that was half written was checked.

**Fix.** The client notes the name of one result that the guest may forget. The next client refuses a folder that lacks it, and says to put the results back or to fetch them again with `cp`.

**Test.** `rest_of_the_results_does_not_pass_for_all_once_the_first_are_gone` in `crates/tools/job/tests/resume.rs`.

**Cost.** Two more syncs for a job with several results. It finds a folder that has gone as a whole, and not single files that the user has removed.
