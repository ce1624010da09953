# A failed read of stdin gave the answer for a part of the input

**How it showed.** With a connection on stdin that was reset, `run -- wc -l` and `exec -- wc -l` exited 0.

**Cause.** Each of five readers of stdin took any error for the end.

**Fix.** `job/src/siphon.rs` is now the only reader. It tells data, the end, the source's error and the spool's error apart. `run`
exits 125 and leaves the job waiting with its input open. `exec` gives its command SIGHUP, and exits 125. The `/dev/null` that
`nohup` opens for writing counts as an empty input.

A socket tells its error once and then reads as ended, so an `attach` with the same socket ended the input after all. The state
folder now has a note of each socket that has failed, and the end of such a socket is an error.

**Test.** `tests/defects/job/stdin-error-passes-for-its-end`, `source_that_fails_has_not_ended` in `job/tests/siphon.rs`, and
`socket_that_was_reset_has_not_ended_for_the_next_client` in `job/tests/resume.rs`.

**Cost.** The client reads ahead, so a stdin that fails [on the way](unread-stdin-stops-client.md) stops it even if the command would never have read it. `attach </dev/null`
then goes on.
