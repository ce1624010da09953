# Other users could read a new cluster file, or with a careless umask change it

**How it showed.** `spanvm init` in a folder that was there already, and that others could enter, left `cluster.toml` with whatever mode the umask allowed. [security.md](../../docs/security.md#files) says that only its owner can read it.

**Cause.** The file was made like any output, and relied on its folder being private.

**Fix.** It is made with mode 600, like the key beside it.

**Test.** `cluster_file_is_private_in_a_folder_that_is_not` among the acceptance tests.

**Cost.** A user who is given a copy of the key needs one of the file too.
