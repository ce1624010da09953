# A SIF with no shell did not run

**Found by** a separate review of real pipelines, tried as a new user would.

**How it showed.** The job ended with 127.

**Cause.** Apptainer's variables are in scripts, and the container's shell read them.

**Fix.** The guest's shell reads them if the container has none. Only what they change is taken.

**Cost.** A script's `cd`, `umask` or `ulimit` no longer reaches COMMAND.

**Test.** `tests/defects/programs/sif-without-a-shell`.
