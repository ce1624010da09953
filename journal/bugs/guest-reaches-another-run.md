# A guest read another run's key, and replaced its files

**Found by** a separate review of the manual's warnings.

**How it showed.** A shared project folder showed the keys of the other runs and clusters in it, and `--out` there replaced their records.

**Cause.** Only the paths of the guest's own run were protected.

**Fix.** `own_files.rs` knows any `cluster.key`, and spanvm's parts of any state folder, by their names. Shares, inputs and results all ask it. The list of named runs would have missed those that begin later, and one on a hung mount would have hung every run.

**Cost.** A file of the user's own that is called `cluster.key` must be given by itself, and a result of that name is renamed.

**Test.** `tests/defects/security/guest-reaches-another-run`.
