# Output was in a file twice after a power cut early in a run

**How it showed.** After a power cut in a client's first half minute, `attach >>file` exited 0 with a piece of the output
repeated.

**Cause.** The record of where the stream lay in the file was never synced, so the next client could not see what the file had.

**Fix.** A file no longer relies on that record, but on [the ledger](stdout-after-power-loss.md), which is synced before each
write.

**Test.** `tests/defects/job/client-power-cut-repeats-output`, and `nothing_is_repeated_when_the_record_is_lost` in
`client/tests/outlet.rs`.

**Cost.** That of [the ledger](stdout-after-power-loss.md).
