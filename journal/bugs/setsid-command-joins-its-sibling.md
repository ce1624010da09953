# A command of the job that has its own session joins another

**Found by** a separate review of the fixes to containers.

**How it showed.** A job ran two commands in one container, the second under `setsid`. What that wrote to `/tmp` went to a tmpfs of the first, and the job read the old file, with status 0. Its mount of the `--disk` failed with EBUSY.
It is a regression, from [joining](joined-container-lacks-the-disk.md).

**Cause.** `find_jobs_process` takes any process outside the session of COMMAND for a visitor.

**Fix.** A visit marks itself, and only a process with the mark joins, and only one without it is joined. The mark is a value of the limit on file locks, which Linux ignores and every descendant inherits.
A variable would be lost to `env -i`, a parent to a daemon, and a cgroup needs a kernel that stored images may lack.

**Cost.** `ulimit -x` shows a huge number under `exec`, and not `unlimited`. A visitor that sets that limit passes for the job.

**Test.** `tests/defects/programs/setsid-command-joins-its-sibling`.
