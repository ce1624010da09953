# A suspended guest cannot be given `--unprotected-output`

**Found by** a separate review of upgrades.

**How it shows.** `CHANGELOG.md` says that the output of a guest that 0.1.0 suspended now waits for a repair, and to give that flag. `resume` refuses it. So a guest that an earlier release suspended waits for room or a repair, with no way to opt out.

**Cause.** Only `run` has the flag, and a snapshot keeps the tolerance that its guest began with.

**Still open.** `resume` could take the flag, or the upgrade step could say that it is only for new runs.

**Test.** `tests/defects/released/resume-lacks-unprotected-output`, which is expected to fail.
