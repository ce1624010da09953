# A command of the job that has its own session joins another

**This bug is open.** A separate review of the fixes to containers found it.

**How it showed.** A job ran two commands in one container, the second under `setsid`. What that wrote to `/tmp` went to a tmpfs of the first, and the job read the old file, with status 0. Its mount of the `--disk` failed with EBUSY.
It is a regression, from [joining](joined-container-lacks-the-disk.md).

**Cause.** From reading: `find_jobs_process` takes any process outside the session of COMMAND for a visitor.

**Test.** `tests/defects/programs/setsid-command-joins-its-sibling`.
