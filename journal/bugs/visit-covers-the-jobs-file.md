# A joined command covers a file of the job with a hidden share

**This bug is open.** A separate review of the fixes to containers found it.

**How it showed.** A COMMAND in a container mounted its `--disk` on `/job`, over two shared files. A command that joined it read the share where the job read the file of the disk. For the other share it left a socket on that disk. Every status was 0.
The socket is a regression, from [joining](joined-container-lacks-the-disk.md). The two saw different files before that too.

**Cause.** From reading: `keep_missing_bindings` drops `/job`, which the job has a mount on, but keeps the bindings below it. `attach` then makes their mount points on the disk.

**Test.** `tests/defects/programs/visit-covers-the-jobs-file`.
