# A restored state folder could repeat output

**Cause.** A folder from a backup showed its age only when the guest had forgotten bytes that it asked for, or when the file went on as the stream did. Neither showed if the backup was from a clean end or
from before any output, and the newer client died before its first acknowledgment, or only read a detached job's logs.

**Fix.** Each client records the time of change of an empty file, which no copy keeps (`copied.rs`). With a copy, a file must hold exactly the stream beyond the record, and a pipe is refused.
An inode or a time of birth would miss `cp` over the old files, and one stamp for the whole run would miss `rsync`.

**Test.** `tests/defects/job/restored-folder-repeats-output`, and `stdin::same_pipe_is_refused_with_a_restored_folder`.
