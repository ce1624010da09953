# Ending an older run undid a newer run's writes to `--disk`

**How it showed.** A run was suspended, or lost its nodes. A second run used the same `--disk` and exited 0. `resume` or `stop` of the first then put
its own disk in the file's place.

**Cause.** The lock on the file died with the client, several ways of ending a run did not take it, and nothing looked at the file before replacing
it.

**Fix.** The run keeps a hash of what the file held. Every ending goes through `write_back` in `crates/tools/client/src/data_disk.rs`, which takes the
lock, exports the disk to a draft, and then compares. The file is replaced if it is unchanged, is missing, or has the new content already, so the step
can be repeated after a kill. Otherwise the status is 125 and the replicas are kept, until `recover-disk --to` has saved them or `rm` discards them.
Times and inode numbers were not used: they change when a folder moves to another machine, and a write can leave them as they were. A program that
ignores the lock and writes during the comparison itself can still go unseen.

**Test.** `tests/defects/job/older-run-overwrites-disk`; `disk_that_has_changed_is_left_alone_and_the_runs_own_is_kept` and
`disk_is_not_written_back_under_another_runs_lock_and_can_be_written_back_twice` among the acceptance tests.

**Cost.** The file is read twice more, less its holes. An empty job on a full 1 GiB disk took 5.8 and 7.4 s, against 5.2 and 5.5 s, on a busy machine.
`run.json` has new fields. A run that an older build began has no hash, so its disk is given only by `recover-disk --to`.

**Relatives,** which a separate review mended. `recover-disk --to` replaced the run's own `--disk` without the comparison, and another guest's without
the lock. After a refused write-back, `list` said "exited with 0", and after `rm`, `recover-disk` said that the disk was in its file. The tests are
`disk_that_has_changed_is_not_replaced_by_being_named_nor_reported_as_saved` and `job_whose_disk_was_not_written_back_has_not_succeeded`.

`recover-disk --from --to` had no hash to compare, and replaced a `--disk` that had changed. Now the client gives every copy a note of the file's path and hash, so
this needs no state folder: `disk_that_has_changed_is_not_replaced_from_a_folder_even_without_the_state_folder`. A file at any other path is replaced, as `--to` asks.
