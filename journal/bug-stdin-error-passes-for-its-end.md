# A failed read of stdin gave the answer for a part of the input

**How it showed.** With a connection on stdin that was reset, `run -- wc -l` and `exec -- wc -l` exited 0.

**Cause.** Each of five readers of stdin took any error for the end.

**Fix.** `job/src/siphon.rs` is now the only reader. It tells data, the end, the source's error and the spool's error apart. `run`
exits 125 and leaves the job waiting with its input open. `exec` gives its command SIGHUP, and exits 125. The `/dev/null` that
`nohup` opens for writing counts as an empty input.

**Test.** `tests/defects/job/stdin-error-passes-for-its-end`, and `source_that_fails_has_not_ended` in `job/tests/siphon.rs`.

**Cost.** The client reads ahead, so a stdin that fails stops it even if the command would never have read it. `attach </dev/null`
then goes on.
