# An exact copy of a share stops a job that is listing it

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** A job ran `find -exec` over a share, which was replaced by an exact copy during a suspension. `resume` exited with 125, and asked to have the folder put back as it was. The job could go on only with an error.

**Cause.** A folder's handle is its inode on the host, and `readdirplus` refuses any other, although `node_of_folder` has accepted the copy.

**Fix.** None was tried.

**Test.** `tests/defects/connectors/copied-folder-stops-an-open-listing`, an expected failure.
