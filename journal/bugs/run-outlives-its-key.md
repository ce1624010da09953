# No command could end a run whose cluster's key was gone

**How it showed.** A cluster was taken down, and its key was deleted. `stop --force` could not read the key, and `rm --force` said that the run had not ended.

**Cause.** The key was loaded before the force was looked at.

**Fix.** For `--force`, a key that is missing is like nodes that do not answer: the run ends, and the user is told that no member has heard of that. A key that is there and cannot be read is still an error.

**Test.** `force_ends_a_run_whose_cluster_and_key_are_gone`.

**Cost.** None.
