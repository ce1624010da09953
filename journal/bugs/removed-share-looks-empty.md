# A shared folder that was removed and made again looked empty

**How it showed.** After `rm -r data; mkdir data` and new files on the host, the job listed none, and the run exited 0.

**Cause.** The client holds a share open, and Linux lists a removed folder as an empty one.

**Fix.** Once that folder has no name left, the share's path is opened again. While nothing is there, the error is [held and reported](share-listing-cut-short.md). An error there no longer makes a folder pass for a single file, which is reached through its parent.

A relative: secrets were hidden by their inodes alone. So a new copy of the key was shown, and a new file that got the old one's inode was hidden. Now their paths are hidden too, and their inodes are held.

**Test.** `tests/defects/job/removed-share-looks-empty`; `share_that_was_removed_…` and `secret_that_is_replaced_…` in `crates/tools/hostfs/tests/requests.rs`.

**Cost.** One more `fstat` for each path, not measured, and a descriptor for each secret.
