# With a home on NFS, every run without `--state` exited with 125

**How it showed.** The job succeeded, and the state folder could not be removed.

**Cause.** The client still has files open there, and NFS only renames an open file.

**Fix.** Such a folder loses its `run.json` and is marked, and the next run that removes its own folder removes it too. The files cannot be closed first, since threads that may be blocked hold them.

**Test.** `tests/defects/job/nfs-home-fails-every-run`, and `services/home-on-bindfs` on a real mount.

**Cost.** The last run's folder stays until the next run ends.
