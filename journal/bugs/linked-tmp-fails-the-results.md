# A linked `/tmp` costs a container its results

It was found by a separate review of the fixes to jobs, routes and Slurm.

**How it showed.** A job made `/tmp` a link to its `--disk`, and ended with `exec in-container`. The command succeeded. The run exited with 125 and "cannot keep the command's mount at /tmp", with no results and the disk not written back. A command that had moved a mount below another of its own, or made one unbindable, also lost its results.

**Cause.** `adopt` in `container_command.c` does not follow the link, so it takes the binding of `/tmp` for a mount of the command's, and tries to mount a folder on a link. Any error there fails the job, though no result needs that mount.

**Fix.** The runner follows the guest's link, and so sees that the folder is the same.

**Cost.** A mount that the command has moved or made unbindable still fails the job with 125.

**Test.** `tests/defects/programs/linked-tmp-fails-the-results`.
