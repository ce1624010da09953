# A second run removed a folder of the user's from the state folder

**How it showed.** The state folder also held the user's own `node7`. The second run there removed it, with all that was in it.

**Cause.** Every folder with such a name was taken for a local node's, and removed whole.

**Fix.** Only the files that nodes make are removed, and the folder only if it is then empty.

**Test.** `next_run_removes_no_file_of_the_users_from_a_folder_that_is_named_like_a_nodes`.

**Cost.** None.
