# A state folder whose file system was rolled back could repeat output

**Cause.** A rollback of the blocks keeps the time of change that [exposes a copy](restored-folder-repeats-output.md). So does a tool that puts back only changed files, if no client has begun since the backup.
The folder's age then shows only if the guest has forgotten bytes that it asks for, or a killed client's file goes on as the stream does.

**Fix.** Two [witnesses](../witnesses.md) count each stream's writes and reads. A folder that has counted fewer is treated as a copy.

**Test.** `tests/defects/job/rolled-back-folder-repeats-output`.
