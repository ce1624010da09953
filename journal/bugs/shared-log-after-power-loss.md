# A file that several writers share was wrong after a loss of power

**How it showed.** With `>>log 2>&1`, and a script that added a line before each `attach`, the run exited 0 and the file was not exact.

**Cause.** That of [the plain case](stdout-after-power-loss.md). The record also took each stream to lie in one piece in its file.

**Fix.** The same ledger, which lists every piece.

**Test.** `tests/defects/job/shared-log-after-power-loss`, which also cuts the power under a detached job's logs.

**Cost.** A file is synced after every 19 writes of a stream.
