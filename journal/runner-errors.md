# The errors that the runner dropped

A separate review went through every unchecked call and dropped error in `guest/linux/runner`.

## Those that could change an answer

| Where | What happened | Now |
|---|---|---|
| Sending a folder | `fts` takes an error of `readdir` for the end, so `cp` or `--out` got a short folder and status 0. | `scandir` reports it. |
| `has_results` | The same made results look empty, and the root disk was not kept. | A folder that cannot be listed has results. |
| Reading `/proc` | A lack of memory or descriptors passed for a process that had ended, so a writer was killed. | It is an error. |
| Reading `/proc` | A process whose first thread had ended showed no descriptors, and so was no writer. | Another thread is asked. |
| `count_table` | Any failure to read the table of sockets meant that nothing was unsent. | Only a missing table does. |
| `find_data_disks` | Any failure of `stat` meant that there was no disk to sync. | Only a missing device does. |
| A command's streams | If `dup2` or `fcntl` failed, the output went to the console. A failed `read` was the end of the output of `exec`. | They are errors. |
| Making `/job/out` | A failure passed for a job without results. | It is an error. |

`listing_that_fails_is_not_taken_for_an_empty_folder` shows the first, and `tests/defects/job/timed-writer-killed` the fourth. For the
others, `tests/defects/job/runner-drops-errors` builds the runner for the host, and injects an error into each call.

## Those that stay

- A failed write to a command's stdin means that nobody reads it.
- `make_parents`, the folders for mounts, and registering foreign formats: the next step fails, and says so.
- A failed `fork`, `exec` or `setsockopt` for a visit closes its socket or makes it slower, and the visitor reports the first two.
- `kill` of a process that has ended, `close` after reading, and unmounting or remounting what has been synced.
- `sync()` has no result. It serves the root disk, whose errors panic the kernel, and a data disk that cannot be mounted again, as one
  with partitions. The `fsync` of that device follows and is checked, but an error that only its file system saw is not reported.
