# The `--disk` of a local run could not be saved once its state folder had been moved

**How it showed.** After the folder had been moved, `status`, `stop` and `recover-disk` failed for want of the key. The only command that worked was `rm --force`, which discards the disk.

**Cause.** The run's record has the key's old path, which only `resume` corrected.

**Fix.** A local run's key is always looked for in its own folder.

**Test.** `moved_folder_still_gives_its_disk_back`.

**Cost.** None.
