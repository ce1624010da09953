# After a power cut, `attach` asks for a log to be cut although nobody else wrote to it

**This bug is open.** Nothing is lost: after the cut that it asks for, the log is exact.

**How it showed.** In the outside check's `old-blocks`, in [the seventh check](seventh-check.md) and [the eighth](eighth-check.md). The state folder and the log were on one ext4 with
`data=writeback,nodelalloc`. After each of three power cuts that left old blocks in the log, `attach` exited with 125. P75 promises an exact file.

**Cause.** Not traced in the code. [Old blocks are overwritten](bug-stale-blocks-in-log.md) only if the ledger's stamp shows that nobody has written since. The stamp is taken after
the write, so the same loss of power most likely takes it too. The test of that fix keeps its state folder on a disk that loses nothing.

**What was tried.** That fix turned a wrong file into this error, and nothing more has been tried. A stamp that is synced would narrow the case, at one more sync for each write. It would not close it,
since power can go between the write and its stamp.

**Test.** `tests/defects/job/old-blocks-fail-attach`, an expected failure.
