# A suspended guest cannot be given `--unprotected-output`

**Found by** a separate review of upgrades.

**How it showed.** `CHANGELOG.md` says that the output of a guest that 0.1.0 suspended now waits for a repair, and to give that flag. `resume` refuses it. So a guest that an earlier release suspended waits for room or a repair, with no way to opt out.

**Cause.** Only `run` has the flag, and a snapshot keeps the tolerance that its guest began with.

**Fix.** The upgrade step now says that the flag is `run`'s, and that a guest which was started without it always waits. A flag for `resume` was not added: each node checks that the view it resumes is the one in its share.

**Cost.** A guest that was started without the flag still cannot opt out. It needs a node or some room to go on.

**Test.** `tests/defects/released/resume-lacks-unprotected-output`.
