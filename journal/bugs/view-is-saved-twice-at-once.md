# A view that came as the guest ended made the client exit with 125

**How it showed.** Once, in `spanvm-verify starvation --seed 4194118944`. The job had ended well, and the client said that it could not write `view.json`: "No such file or directory". So `--disk` was not yet written back.

**Cause.** By the code and the files' times: the follower's thread and the driver both saved the new view, through the same draft, and one renamed it from under the other.

**Fix.** They take turns. `two_threads_may_save_a_view_at_once` has that part, and the run itself was not reproduced.
