# A joined command covers a file of the job with a hidden share

**Found by** a separate review of the fixes to containers.

**How it showed.** A COMMAND in a container mounted its `--disk` on `/job`, over two shared files. A command that joined it read the share where the job read the file of the disk. For the other share it left a socket on that disk. Every status was 0.
The socket is a regression, from [joining](joined-container-lacks-the-disk.md). The two saw different files before that too.

**Cause.** `keep_missing_bindings` drops `/job`, which the job has a mount on, but keeps the bindings below it. `attach` then makes their mount points on the disk.

**Fix.** A joined command gets a mount of the guest's only where the folder above it is the container's or the guest's, and never on a mount of the job's own.

**Cost.** None.

**Test.** `tests/defects/programs/visit-covers-the-jobs-file`.
