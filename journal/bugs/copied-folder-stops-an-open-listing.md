# An exact copy of a share stops a job that is listing it

**Found by** a separate review of pipes, signals and containers.

**How it showed.** A job ran `find -exec` over a share, which was replaced by an exact copy during a suspension. `resume` exited with 125, and asked to have the folder put back as it was. The job could go on only with an error.

**Cause.** A folder's handle is its inode on the host, and `readdirplus` refuses any other, although `node_of_folder` has accepted the copy.

**Fix.** The handle also has a digest of the names that the folder had when it was opened. A listing goes on in another folder if that has the same names.
Accepting whatever `node_of_folder` accepts would end a listing early in a copy that is not finished.

**Cost.** Opening a shared folder reads its names once more. That is the likely reason, not traced, why opening one of 20,000 files takes 15 ms, and took 0.8 in f15e914. A folder that a guest of an earlier release has open still needs its own inode.

**Test.** `tests/defects/connectors/copied-folder-stops-an-open-listing`, and `listing_does_not_go_on_without_its_folder_or_in_another_with_other_names` in hostfs.
