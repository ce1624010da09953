# A state folder whose file system is rolled back can repeat output

**This bug is open.** No output is lost.

**Cause.** A rollback of the blocks keeps the time of change that [exposes a copy](restored-folder-repeats-output.md). So does a tool that puts back only changed files, if no client has begun since the backup.
The folder's age then shows only if the guest has forgotten bytes that it asks for, or a killed client's file goes on as the stream does.

**Weighed, and not built.** The guest could count its clients, which does not help with a detached job's logs. To refuse every file that has grown since a clean end would refuse every shared log.

**Test.** `tests/defects/job/rolled-back-folder-repeats-output`, an expected failure.
