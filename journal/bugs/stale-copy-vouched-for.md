# `--stale` said that a stale copy had every confirmed write

**How it showed.** `recover-disk` and `cp` refused a copy as stale. With `--stale` they then said of it "it has every confirmed write, unless...".

**Cause.** That warning is for a copy against which nothing speaks, and `--stale` asks nobody.

**Fix.** With `--stale`, the warning says that the copy may lack confirmed writes.

**Test.** `stale_folder_alone_is_refused_while_anything_else_of_its_run_can_show_that`.

**Cost.** None.
