# `exec` cut a non-blocking stdin at its first pause

**How it showed.** `exec -- wc -l` exited 0 with 1,000 of 2,000 lines.

**Cause.** It took `EAGAIN` for the end of its input.

**Fix.** It uses [the one reader of stdin](stdin-error-passes-for-its-end.md), which waits.

**Test.** `tests/defects/job/exec-cuts-nonblocking-stdin`, and `source_that_does_not_block_is_waited_for` in
`job/tests/siphon.rs`.

**Cost.** None.
