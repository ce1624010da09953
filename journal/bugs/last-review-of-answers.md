# Six cases that a separate review of the exit status found

The review tried about 80 variants by hand, with default settings. These six failed, and are mended.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A job that mounted `--disk` through a loop device exited 0, and its file was not on the disk. | The runner synced everything only if the disk refused an exclusive open. A loop device makes no such claim. | A job with a `--disk` always syncs everything. | `leftovers::data_disk_is_synced_under_a_loop_device` |
| A container's program that wrote to `/results` exited 0 with an empty `--out`, and the disk was freed. | A container's top folder was a tmpfs. | It is a folder in `/run/container`, on the root disk. | `containers::result_at_the_containers_top_is_kept_with_the_disk` |
| `cp` of a pipe or a device exited 0 with no file. | Such an entry is passed over in a folder, and was also when it was named. | It is an error. | `results::copy_of_a_pipe_or_a_device_is_no_success` |
| A link to a named pipe in an `--in` folder led nowhere in the guest, without a word. `--in <(…)` was said to be missing. | The link was taken for one to a device, which the guest has too. An unnamed pipe has no real path. | Both are refused as pipes. | `results::input_that_leads_to_a_pipe_is_refused_as_one` |
| After all nodes' folders were removed, `recover-disk --state` exited 125, although the client advised it. | It asked the nodes again whether the guest was over, and none knew of it. | The client records that it had proof. The proof that a copy is the newest is unchanged. | `tests/defects/cluster/removed-folders-lose-the-disk` |
| In one run of that test the client saved nothing, and the disks were lost. | From reading: a node that cannot record a new view never looks at its copy, so none said that it lacked files. | Recording a view notices that the folder is gone. | `view_that_cannot_be_recorded_shows_that_the_folder_was_removed` |

**Cost.** A job with a `--disk` waits at its end for its root disk's unwritten data too. Each `in-container` leaves one empty folder on the root disk for each at the container's top, about 80 KiB in all. Neither was timed.
