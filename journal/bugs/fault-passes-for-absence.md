# A fault of the client's file server passed for an absence, or for a success

**How it showed.** A separate review went through every place in the client, the job crate and the command where an error may be dropped. A search for `let _`, `.ok()`, `unwrap_or`, `is_ok`, `exists`, `flatten`, `drop`
and their like gave 308 lines, and files that are closed unchecked were looked for by hand. Most are no error at all, or lose a message, a hint or a call that is made again. About 30, of 13 kinds, could change an answer:

| What failed | What followed |
|---|---|
| Looking at `--disk`, before it is locked or compared | A file that had changed was replaced. |
| Reading a link of a path that is resolved; the same for `recover-disk --to` | Another path was written, or protected. |
| Looking at a reserved path, the image, or the file in a link's way | A result replaced it. |
| Searching `--out` for the ways out of it | A link was made that leads out, or a good one was left out. |
| Closing a result, `--summary`, a flame graph or a cluster file | Exit 0 with a part of it. NFS reports a failed write only then. |
| Looking at `--in a:b` | The guest was given `a`. |
| Removing an old spool, or an old log; looking for a shell's setup | A job had the input or the output of the last one, or a shell never started. |
| Listing the local nodes | A live guest was ended as dead, or its folder or snapshot was given to a new run, or `stop` left nodes running. |
| Looking at the key or the cluster file | `keygen` and `init` replaced them, and `attach` ended a guest as never started. |
| Reading `run.json` | One of two unnamed runs was taken for the only one, `stop` claimed success, `cp --from` protected less, and `list` forgot a run. |
| Reading the state folder for a snapshot | A suspended guest was called lost, and ended. |
| Opening a file that had the output, to sync it before another takes over | What it may have lost was not written again (`file_that_cannot_be_opened_…` in `crates/tools/client/tests/outlet.rs`). |
| Printing the folder of `run --detach`, or the screen of `top` | Exit 0 with nothing printed. |

**Cause.** `exists`, `is_dir` and `.ok()` give one answer for "no" and for "cannot tell".

**Fix.** Only an error that means absence counts as one (`if_present`), and a file that was written is closed with `close_written`.

**Test.** `crates/tools/job/tests/faults.rs` and `crates/checks/acceptance/tests/command/faults.rs` have `strace` fail each call in turn, and want an error or the answer without a fault. That covers the
lists of secrets and the test for an unpacked container in `--in` too.

**Cost.** Such a fault now stops the command with 125. The tests need `strace`.

**Left as they are.** A `view.json` that cannot be read counts as lost, which every reader allows for. A lock that cannot be tested counts as free, and a later step then fails. `--summary` leaves out a member that does not answer.
