# `suspend` during a `resume` exited with 0 while the guest ran

**Found by** a separate review of the operator's tools.

**How it showed.** The servers were switched off on that word, and the guest was lost.

**Cause.** `suspend` saw the stage `Suspended`, waited 20 s for the folder's lock, and then took whoever held it as a reason to succeed.

**Fix.** It succeeds only while it holds the lock and no node runs or loads the guest. If the guest runs again first, it is suspended again. The Slurm script repeats `suspend` until its client has gone.

**Cost.** `suspend` waits for as long as a resume takes.

**Test.** `tests/defects/stored/suspend-during-resume-does-nothing`.
